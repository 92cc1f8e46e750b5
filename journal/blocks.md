# Blocks: one seal and one ack for many shards' entries

Release 0.1.0 shared signatures, syncs and packets across shards, and did everything else for each entry: with five members,
twenty acks, five tallies, and a Merkle path on the wire and on each disk. Its [profile was flat](where-the-cpu-goes.md), so
the work itself had to go. One Raft group for a whole replica set would remove it, but each shard must keep its own terms, members
and log. So blocks are defined as an abbreviation of the messages that there already were, which this page calls *old*.

The order of work was not the one planned. The argument below was written first, but the code came before the model. A second
model, which had written neither, then reviewed both, built the exhaustive model and wrote the planted bugs.

## What a block is

A **block** is one leader's flush for one set of members: the encoded entries of many shards, then one enrolment and one
signature on the Merkle root of those entries' hashes. The leader encodes it once, and the same bytes go to each peer.
It holds only batches of events, never control entries. No hash and no Merkle path is sent.

A block is *defined* as an abbreviation. Entry `i` of it means exactly the old message
`Append(shard, term, [SealedBatch([entry i], seal i)])`, where `seal i` is the block's signature with leaf `i`'s path. Messages
take effect in the order of their entries. So a block adds no new kind of signed statement, and a stored entry can leave
its block at any time, as a sealed batch, for catch-up, a repair, an election or a proof.

- The gate hashes every entry where it lies, checks the one signature, and applies to each entry the checks that it applies
  to a sealed batch: hosted here and by the sender, tenant on this shard, version in range. The signer must be the sender.
- A follower takes an entry *without making objects* only if all of these hold: the entry's term is the replica's and its
  last entry's; the sender is that term's proven leader and is not distrusted; the signing key is at or above the
  configuration's floor; the index is the last plus one; the previous hash is the last entry's; the replica takes entries
  and has room. These imply that the old message would have been accepted, with the same effect.
- Any other entry is expanded into the old message and given to the old code, which refuses it, asks for a resend, or takes
  it and acks it shard by shard.
- Only entries that were taken are stored, each as a record of its own, after one record with the block's signature and
  leaves. So a refused entry cannot come back after a restart: it was never written.

## What a block ack is

`BlockAck(root, excluded)` from member `m` means, for each entry `e` of the block with that root that is not excluded,
exactly the old message `Ack(e.shard, e.term, e.position, Incarnation(id, RECOVERED))`, where `id` is the one that the configuration
in force at `e` seats for `m`. The configuration at `e` is fixed by `e`'s hash, so sender and receiver agree on it.

**The sender** decides what is excluded when it sends, in the same turn of its loop, after the sync. Entry `e` is covered only if

1. this replica object took `e` from this block, and is not closed;
2. its term is still `e.term`;
3. its log has not been cut since it took `e`, and the sync that followed has completed;
4. it is recovered, and the configuration in force at `e` seats its present incarnation id.

These are the conditions under which the old code could have sent that ack now, except that the old ack names the *last*
synced entry, and this one may name an earlier one, as a delayed old ack would. A replica with a taken entry that is not
covered acks shard by shard, as before.

**The receiver** uses an ack only if it has itself verified a block with that root, or made it. An ack that comes first
is kept, a bounded number for each sender, and counts for nothing until then. For each covered entry it acts only if
its replica is in `e.term` and holds `e`'s hash at `e`'s index, and if the ack's key is not retired or distrusted. It then
records the ack in the shard's own tracker, and the one quorum rule decides, shard by shard. It reads only a member's first
ack of a block; ignoring another is the same as the network losing it.

## Why it is safe

Every execution of the new protocol is one of the old protocol in which some messages were delayed or lost: replace each block by
its appends and each block ack by its acks. The old protocol tolerates both. What has to be shown is only that the two
replacements are faithful.

| Claim | Because |
|---|---|
| Both ends expand an ack to the same positions | The root commits to the list of entry hashes, and each hash to its cluster, shard, term, index and link. Leaves and branches have different domains, and the tree's shape is fixed by the count, so one root has one list. `excluded` is by place in that list. |
| The implied ack is one that the old code could have sent | Conditions 1 to 4, evaluated at sending. By then the replica may have voted in a later term, or had its tail replaced. (The note said that deciding at the time of taking would be wrong. See [the model](#the-model).) |
| The implied incarnation id is the sender's | Condition 4. A second process with the same identity, or a restart, has another incarnation id, which that configuration does not seat. |
| A lie gains nothing new | A member could always claim to hold an entry whose hash it knew. A root that the receiver does not hold names nothing. |

## Why it is live

A lost block leaves a gap, and the next entry, or the leader's probe, starts the old resend. Entries that arrive that way
are acked shard by shard. A replica that missed a block cannot use the others' acks of it; it learns the commit from the
shard's next block, or by its old probe of the members. The leader holds every block that it made until all members have
acked it or it is old, and after that its probe finds where a member stands.

## The model

`BlockModelTest` visits every state of three nodes and two shards, in Java, with no code of the product. It has blocks with any
entries skipped, syncs, elections, catch-up that cuts a log, power loss, old disks, new incarnations and their seating, a damaged
tail, and a retired key's entry. Every message may be used at any later time, repeatedly or never. It checks two things:

- **Safe:** replicas commit one log, only what they hold, and only what a majority has synced.
- **Faithful:** a block's ack is sent and counted only when each ack that it stands for would be. This is the argument's claim.

With every condition, both hold. Without one:

| Condition dropped | Faithful | Safe |
|---|---|---|
| Sender: the entry was taken | no | no: a commit that no majority has synced |
| Sender: the sync has completed | no | no: the same |
| Sender: recovered | no | no: two logs commit. A deposed leader seats a member that is back on an old disk, and counts its ack. |
| Sender: seated at that entry | no | holds |
| Sender: still in that term | no | holds |
| Sender: the log was not cut | no | holds |
| Sender: decided at sending, not at taking | no | holds |
| Receiver: honours `excluded` | no | no: a commit that no majority has synced |
| Receiver: holds that hash | no | no: a commit of an entry that it has given up |
| Receiver: still in that term | no | not settled by three nodes |

**We guessed wrong about deciding at sending.** We expected a lost write, and there is none. An ack that was true when the entry was
taken, and that waits for the sync, is the ack of a replica whose sync was instant and whose network was slow. Whatever the replica
says in between already takes the entry into account, and a crash in between loses the ack too. For the same reason the sender's term and
cut are not needed for safety. Nor is its seat: a recovered replica that the configuration at an entry does not seat was seated by a later,
committed one, so that entry has committed already. We kept all four. They cost a few comparisons, they keep the argument to one step,
and they let the simulator check each ack against its sender's state at that moment.

The receiver's term needs five nodes to matter, by hand and not by search. Acks of an entry from its own term would add up with acks of a
later term's entry to a majority that no single term had, which is figure 8 of the Raft paper.

**What it leaves out.** A search has one to four acts (blocks and faults), mostly one block, and the longer ones fix their order and let
only one node send block acks. Faults other than restarts strike one shard. An election is one step, and a term is durable at once. There are no
joint configurations, vouches or all-member elections, roots are assumed to name one block, and liveness is not checked. The largest search
has about 460,000 states. Two blocks with an election between them did not finish in the 40 s that we gave it. The simulator covers these, by
sampling. We chose Java over Spin so that CI needs no other tool.

## The review

It found no flaw in the argument's conclusion, and no wrong commit in the code. It found these, all now fixed:

| Finding | Fix | Shown by |
|---|---|---|
| A repeat of a 35-byte ack made the leader's loop pass over up to 1,024 entries, each time. | Only a member's first ack is read. | `BlockAcksTest` |
| A well-signed block whose entries were all refused spent none of its sender's ration of signature checks. Nor did one with every entry skipped. | The first entry bears the cost, as the first of the appends would. A block with nothing in it is malformed. | `BadSignatureLimiterTest`, `HostileBlocksTest` |
| An entry whose block's seal is damaged is sound itself, so scans ignored its patch. The scrub named it for ever, a rebuild lost it, and **compaction deleted the repair**. | A patch overrides a sound `ENTRY` record. | `StoredBlocksTest` |
| Compaction never dropped a block's seal, so a shard that moved away left 32 bytes an entry behind. | A seal goes if nothing is kept between it and the next. | `StoredBlocksTest` |
| Each idle shard kept all the hashes of its last block, for an election: up to 32 KiB, or 128 MiB for 4,096 shards. | Above 4 KiB, an idle shard keeps only its own path. | reading only |
| That election could need the store, for the hash before the last. | The hash is copied from the block. | reading only |
| A control entry was kept behind the same flush's block only if one call had made both. | It goes by the log. | reading only; no way to reach it was found |

The gate's check that a block's signer is its sender is redundant, since each entry's own checks imply it. It stays, because it saves a signature check.

Changed timing also exposed an older race: when clients could reach no member, the first leader to notice handed its shards to a member that
was about to notice too. It now waits three heartbeats for the others' verdicts.

What remains:

- The record of a damaged seal cannot be made again from a peer's entries. After they are repaired it is still a hole, which stops its segment's compaction
  and makes the next rebuild of the index admit a loss that is none.
- A hostile leader can keep 32 KiB alive for each shard that it leads, and can push others' blocks out of the 65,536 entries that a node remembers. Their
  acks then come by the slower probes.
- A follower that missed a block learns the commit by probing, which costs eight messages among five members for each such catch-up.
- Seeds no longer make sealed batches of several entries, which only 0.1.0's data has. One script and the storage models do.

## What it gained

The target was 75 µs of all five nodes' CPU for an append at 100,000 a second, where a bare Java path takes 48 and 0.1.0 took
188. **We reached about 130, and missed.** All runs have 4,096 shards, flat tenants, 2 KB events and no reads unless they say so.

**Blocks by themselves,** against `b07053b`, in turn. The commit measured was the block path before format 2 and the new reads.

| Five nodes on 32 cores, on disk, 90,000 offered, three runs | CPU µs | Served a second |
|---|---|---|
| 0.1.0 | 230, 192, 199 | 41,800; 43,400; 52,400 |
| Blocks | 148, 158, 141 | 68,500; 70,300; 89,900 |

The virtual disk's burst was spent in those runs, so they show the cost and not the capacity.

| Five four-core machines, single runs | 0.1.0: p50 / p99 ms, CPU µs | Blocks |
|---|---|---|
| 30,000 a second | 22.8 / 99, 272 | 23.4 / 71, 241 |
| 40,000 | some refused, 229 | 29.7 / 215, none refused, 190 |
| 60,000 | not run | 55,000 served, 171 |

**Where the CPU goes now,** as shares of the nodes' samples in async-profiler, by thread:

| Threads | 32 cores | Four-core machines | Does |
|---|---|---|---|
| Links | 37 to 40% | 35% | Hashing is 7.6 points of the 40, and signatures 6. The rest is TLS, the kernel's sockets and wake-ups. |
| Engine | 24% | 33% | The leader still makes objects for each append, and each replica keeps its state in several. |
| Clients | 20% | 12% | TLS, decoding, the key, hashing and the look-up of the event's id. |
| Index files | 10% | 4.5% | |
| Log | 4% | 7% | |

So our guess was wrong that per-entry consensus was most of the gap. Blocks removed about a quarter of the cost, and the engine is now
only a quarter of what is left. The bare path runs an append from socket to log on one thread. We hand it from a client thread to the engine,
to a link, to the peer's link and to its engine, and each hand-off is a wake-up and a cold cache.

**Fewer threads,** by themselves. Files in memory, 100,000 a second, three runs each, at `413196fc`:

| Threads for clients, and as many for peers | CPU µs | With reads | Runs with reads that held the limit |
|---|---|---|---|
| 4 | 141, 137, 148 | 193, 168, 174 | 0 of 3 |
| **2** | 130, 130, and 191 while the host was busy | 211 (the same), 156, 151 | 2 of 3, at a p99 of 20 ms |

A node now takes 2 unless it has eight cores to itself. Four on such a node is the old default, and was not measured again.

**Tried, and not kept.** The first four are single runs of a throwaway build with switches, on a noisy host, so they only point a way.

| Change | CPU µs | Why not |
|---|---|---|
| Linger 2.4 ms, not 1.2 | 111 from 130 | The p50 / p99 went from 8.1 / 15.5 to 13.3 / 24.2 ms, which leaves no room in the limit. |
| Turn every 0.8 ms, and seal every third turn | 127 | No gain: signatures are not the cost. |
| One thread for clients and peers together | 101 to 118 | A client's flood would delay commits. It suggests what one thread from socket to log would gain. |
| The engine on a link's thread | | That thread was full at 78,000 a second. |
| Prefetch a block's replicas before taking its entries (`6dd5900a`) | 132, 139, 134 and 136, 137, 141, beside 130 | No gain. With it went [the old prefetching](cache-misses.md), whose removal was not measured by itself. |

In one disturbed run a cluster with no fault held 2,326 elections, when the host stalled its processes past the failure timeout.

**Not built yet:** a shard's steady state in flat arrays, a leader that makes no objects for an append, and the core's effects as data.

## In the simulator

At first 12 scripts failed because their filters never saw a block. We changed the simulator and not the scripts: it expands each block and ack from
its own record, shows the parts to every check and filter, and turns a dropped part into a skipped or excluded entry. The script of the torn batch
had to change, since no leader makes such a batch now. It also tore a file in mid-sector, which no disk does, and now tears at a sector.

Blocks with skipped entries were in only 6 of 1,500 seeds, until clients were made to append while a member catches up. They are then in 14 of 240, and blocks of several shards in 47.

At the commit that first had all of this in the simulator, 30,000 new seeds from 7,000,001 (85 simulated hours) and 1,000 hostile seeds (2,798,189 frames) found
no violation. Of the 30,000, 17,939 had an early ack, 14,385 an expanded entry, 7,030 a block of several shards, 2,936 an excluded entry and 2,015 a skipped one.
The fixes to storage came after that run.
