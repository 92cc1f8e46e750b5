# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what went wrong. The
code, tests and reviews of this project were made by models. For today's product, read [the manual](../README.md).

Start with [what we took from prior art](prior-art-and-measurements.md), then
[the consensus core](raft-without-trusted-numbers.md). [`bugs/`](bugs/README.md) has one file for each bug that model testers found in
`b6150dae` or later: how it showed, its cause, its fix and its test.

- [One rule for the client: signed routes and leases](client-trust.md)
- [One round for every client](one-round.md)
- [One verdict on a node, and leadership that follows it](node-health.md)
- [Remedies that made a full replica set fuller](stable-under-strain.md)
- [Admin commands take two nodes' word](two-witnesses.md)
- [One budget for background work](budget.md), [copying history in runs](copying-in-runs.md), and [pacing copies to a deadline](pacing-to-a-deadline.md)
- [Moves and a rotation on a machine with no idle time](a-crowded-machine.md)
- [Blocks: one seal and one ack for many shards' entries](blocks.md)
- [Format 2: metadata, and a salt for each event](format-2.md)
- [Damage is mended by writing the segment again](mending.md)
- [After a blackout, a member that is behind stands aside](standing-aside.md)
- [Beside BookKeeper](beside-bookkeeper.md)
- [Bounding uncommitted tails](uncommitted-tails.md)
- [Admitting appends by their delay](overload.md)
- [Bugs found by the simulator](bugs-found-by-the-simulator.md)
- [Bugs found by torture](bugs-found-by-torture.md)
- [Getting data out in bulk](bulk-reads.md)
- [Reading ahead for every reader](reading-ahead.md)
- [Client routing and retries](client-routing-and-retries.md)
- [Cursors that know their history, and positions that only move on](cursors-and-positions.md)
- [Groups with no coordinator and no heartbeats](groups.md)
- [The directory: signed orders and reports that carry their evidence](directory.md)
- [Exactly once by id, however a retry is grouped](regrouped-retries.md)
- [One idea of an event, of a CSV file, and of a page of a list](ordinary-input.md)
- [Elections under overload](election-storms.md)
- [Contested elections are settled by messages](split-votes.md)
- [Timing every feature, and what HTTP costs](features.md)
- [Feeds are pulled, a shard's page at a time](feeds.md)
- [The first working version](first-working-version.md)
- [What hostile traffic costs](hostile-traffic.md)
- [What holds the indexes](index-store.md)
- [Each seal carries its key's enrolment](keys-carry-their-enrolment.md)
- [A leader that cannot serve](giving-way.md)
- [HTTPS callers and retired certificates](https-revocation.md)
- [A root that every HTTPS client can use](one-root-for-every-client.md)
- [Moving nodes, and HTTPS in somebody else's network](moving-nodes.md)
- [One rule for Ed25519](one-rule-for-signatures.md)
- [Renewing a connection's keys](worn-keys.md)
- [When a removal is complete](removal.md)
- [Links and lanes](links-and-lanes.md)
- [The loop waits for memory](cache-misses.md)
- [What a full node pays for each entry](per-entry-cost.md)
- [A review by a model that did not write the code](model-review.md)
- [Moves and removals under load](moves.md)
- [A new user's trial](new-user-trial.md)
- [Mending an index file](index-parity.md)
- [Storing a seal once](shared-seals.md)
- [Taking the store off the loop](store-off-the-loop.md)
- [A pass for each node in place of the key](passes.md)
- [A pass never leaves its node](relayed-passes.md)
- [Tuning the peers](peers.md)
- [Placement in a few replica sets](placement.md)
- [What we took from prior art and the first measurements](prior-art-and-measurements.md)
- [Proving who the members were](proofs-by-attestation.md)
- [Proofs that retired keys cannot forge, and exports that cannot end early](proofs-after-retirement.md)
- [A JVM command that starts quickly](quick-starts.md)
- [Queueing a heavy tenant before the flush](fair-queue.md)
- [Raft without trusted numbers: where the build departs from the starting design](raft-without-trusted-numbers.md)
- [Slow nodes and slow followers](slow-nodes.md)
- [Few leaders, and quicker failover](few-leaders.md)
- [The first seconds of a slow disk](slow-disk.md)
- [Small boxes, and many of them](scale.md)
- [What grows with the cluster](six-hundred-nodes.md)
- [What a small node pays for](small-nodes.md)
- [Sixty boxes through the fault script](sixty-boxes.md)
- [Rotating keys under 7,200 connections](rotation-under-load.md)
- [Runs of the simulator and of torture](runs-of-the-checks.md)
- [Every planted bug, and more seeds for every script](running-every-planted-bug.md)
- [Runs of the store alone](runs-of-the-store.md)
- [Runs on one machine](runs-on-one-machine.md) and [runs at scale](runs-at-scale.md): every figure of release 0.1.0
- [Rereading the caveats](trust-gaps.md)
- [Two wrong answers](two-wrong-answers.md)
- [Versions, levels and one last full stop](versions.md)
- [Where an append's CPU goes, and two trade-offs](where-the-cpu-goes.md)
- [How the log reaches the disk](write-path.md)
- [Recovering from a stolen authority](a-stolen-authority.md)
- [Files as they arrive](files-as-they-arrive.md)
- [One account of memory, and shares of each pool](shared-pools.md)
- [Modules, packages and names](layout.md)
- [A review of the trust boundary](trust-review.md)
- [Retired keys that made a majority](retired-majorities.md), and [a review of that and other changes](retired-keys-review.md)
- [Pages, token reads and HTTP: fewer copies and hand-offs](client-paths.md)
- [A burst waits, and overload is refused](one-admission.md)
- [Stalls on full boxes, and overload shed by the client](stalls-and-shedding.md)
- [What stops a node of four cores](several-cores.md)
- [One cycle for every node, and an index that keeps pace](one-cycle.md)
- [What framing, TLS and sockets cost](links-cost.md), and [runs of capacity](runs-of-capacity.md) beside the last release, the floor and BookKeeper
- [Provisioners, freezes, and orders that name their credential](least-privilege.md)
- [Listing streams, and importing events](streams-and-import.md)
- [A restore is a new era of the same cluster](restore.md)
- [A way round to a leader that the client cannot reach](way-round.md)
- [Procedures that failed when they were followed](procedures.md)
- [Trimming, and what a replica keeps](trimming.md)
- [An hour with an archive](an-hour-with-an-archive.md), and [the hour of the mixed load](the-hour.md)
- [Runs of level 4](runs-of-level-4.md) beside the release before and the peers, and [the figures of earlier builds](figures-of-earlier-builds.md)
- [A full disk must not stall its shards, or stay full](full-disks.md)
- [The cost of archiving](the-cost-of-archiving.md)
- [The directory starts from a base](directory-base.md)
- [Named recoveries](named-recoveries.md), [the roster](authority-roster.md), and [histories in the archive and in cursors](histories-in-the-archive.md)
- [Going on without a lost member](lost-members.md)
- [A drill has an authority that nobody endorses](drills.md)
- [Growing a shard retires keys](growth-retires-keys.md)
- [Running beside an earlier release only from level 3](level-4.md)
- [Format 4](format-4.md), and [whether it must send fewer bytes](bytes-on-separate-machines.md)
- [Atomic appends and key delimiters](atomic-appends.md), and [the batch call](batch-call.md)
- [An index that may be far larger than memory](small-index.md)
- [A block from socket to disk](flat-blocks.md), [one row for each replica](rows.md), and [when to send, ack and pause](the-cycle.md)
- [The leader's path, from the socket to the proposal and from the commit to the reply](leader-path.md)
- [What limits the flat path on separate machines](flat-path-on-separate-machines.md)
- [A feed pays for what it asks for](narrow-feeds.md), [readers of thousands of shards](wide-feeds.md), and [their lag](position-lag.md)
- [One index past which nobody trims](read-back-index.md), and [volumes by tenant and stream](volumes-by-tenant.md)
- [Freeing must keep pace with appends](freeing-keeps-pace.md), and [what ends one core's capacity](one-core-capacity.md)
- Erasure: [who may order it](removals.md), [what calls then answer](answers-after-removal.md), and how bytes leave [the nodes](wipes.md) and [the archive](purge.md)
- [Consumers' keys, and keys that expire](keys-that-expire.md)
- [The Java client as one jar](client-jar.md), [a TypeScript client](typescript-client.md), and [connectors for Kafka Connect](kafka.md)
- [Windows follow the commit time](windows-follow-commit-time.md), and [filling long links](long-links.md)
- [One score for leaders](leader-score.md)
