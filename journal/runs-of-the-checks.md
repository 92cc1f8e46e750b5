# Runs of the simulator and of torture

The runs behind the manual's results, with their commits and seeds.

## The simulator

Commit 9ae16c4, on a 32-core machine with Java 25 that torture runs kept busy. The seeds were new, and
each was run once.

| Run | Result |
|---|---|
| `sim/run --from 501000001 --seeds 100000 --threads 16` | No violation in 264 simulated hours, in 1,289 s. |
| `sim/run --hostile --from 502000001 --seeds 4800 --threads 8` | 10,838,733 frames with lies in 356 fields, in 256 s; no violation. 8,548,830 were rejected, 1,942,199 had no effect, and 347,704 were valid or lied in a hint. |
| `sim/fuzz 60` | No finding in 552,734 frames, 997,238 requests, 3,694,960 tokens and 18,330 files. |
| 10,000 seeds from 503000001, on a scratch build in which a node declines entries whenever any write is waiting | No violation, with over 10,000 messages declined. |

A model that wrote none of the server repeated the check on commit bd015e1. It found no violation in 140,000 new seeds
(80,000 from 601000001 and the rest from 601100001; 370 simulated hours), nor in 1,000 hostile seeds from 602000001, with
2,290,581 lying frames.

At 2be137c, 10,000 seeds with real clients from 701000001 and 10,000 ordinary ones from 702000001 (68 simulated hours) broke
no rule of safety. Two failed on a client's progress, for one cause, which has been fixed.

Planted bugs: at 9ae16c4, the 33 bugs of that commit were all caught. Each later one was caught when it was added.

## Torture

A model that wrote none of the server or client made these runs of commit 53aa70c, once each, each alone on a VM with 8
cores. **No run broke a rule, in 52 minutes and 382 faults, and none of 5,478 lies was believed.**

| Run | Seed | Nodes, shards | Seconds | Faults | Appends acknowledged | Client errors |
|---|---|---|---|---|---|---|
| All kinds | 700000010 | 6, 32 | 407 | 47 | 171,997 | 4,372 |
| | 700000011 | 5, 32 | 409 | 60 | 174,021 | 1,114 |
| | 700000012 | 7, 32 | 410 | 50 | 170,358 | 4,084 |
| | 700000013 | 5, 256 | 450 | 64 | 202,677 | 811 |
| | 700000014 | 9, 32 | 432 | 38 | 175,575 | 7,552 |
| All kinds, `--rate 1500` | 500000009 | 7, 32 | 441 | 34 | 500,558 | 13,972 |
| Liars, among eight other kinds | 700000015 | 6, 8 | 404 | 73 | 159,460 | 5,750 |
| `crashes` | 700000017 | 5, 64 | 150 | 16 | | |

In the first three, client errors came with all nodes killed, with two faults at once, or with full disks.

Commit 696f24a ran seeds 700000020 to 700000025 for 210 s each: 184 faults, 2,263 lies, and no promise broken. One run failed
by [a mistake of torture's own](bugs-found-by-torture.md#a-liar-with-a-retired-key).

**`moves` does not pass reliably on 8 cores**, where its load overwhelms 15 new JVMs. Of four runs of 204c86e4, one failed on
progress, two finished the rotation and the moves, and one had not yet; all were stopped before their audits ended. With
`--rate 500`, 696f24a passed twice. `frames-in-flight` was not run.

[Another entry](bugs-found-by-torture.md) has earlier runs, and what they found.

## After blocks

A model that wrote none of the code listed the promises, wrote a recorder and a checker of its own, and ran two rounds on commit
91862580 with different seeds. Its checker caught 12 of 12 doctored records. **No rule of safety was broken. Several runs failed on progress.**

| | Round 1 | Round 2 |
|---|---|---|
| Operations recorded on five four-core machines; appends confirmed | 197,649; 68,594 | 179,446; 59,696 |
| Torture runs on 8 cores that passed, and their faults | 8 of 16; 146 | 13 of 21; 246 |
| Seeds: plain; with clients; hostile | 7,800; 3,200; 1,480 | 10,200; 4,800; 2,200 |

Each round had six real power cuts, three of them on all five nodes, four partitions, a pause, two kills, two emptied disks, two old
disks and two slowdowns. Bounded resources were barely checked, and forged frames on real sockets, event streams and upgrades not at all.

| Failure | What is known |
|---|---|
| `moves`, 10 of 10 on 8 cores, three of them at `--rate 500` | Six failed on progress, and four ended on client timeouts. That rate passed twice before blocks, and we have not traced the difference. Seeds 83801 and 71701 then passed at the default rate on 32 cores, at 1ee6147c. |
| `frames-in-flight`, 4 of 4 on 8 cores | It never held 50,000 records. Seed 71901 then passed on 32 cores, at 1ee6147c. |
| `add`, twice | Torture chose ports inside those machines' ephemeral range, which begins at 16,384. Not fixed. |
| Client seed 7270002972 | [A real bug](trust-review.md#the-second-review), fixed in 1ee6147c. The 3,000 client seeds from 7270002001 then passed. |
| Writes stopped for 108 s and 75 s | After a power cut of all five, with one disk emptied and one old, at 2.5 GB a node. With good disks it was 17 to 24 s. Not traced. |

After round 2, `verify --data` passed on all five disks with equal counts of events. Their counts of entries differed by up to 410, which was not investigated.

**After the client's fix,** another such model repeated part of the check on 250baba9, and nothing failed: 160,008 recorded operations
through two power cuts, a partition, a pause and a kill; eight runs of torture with 149 faults; and 7,200 new client seeds. It left out
emptied and old disks on the five machines.

**Planted bugs,** at 91862580: 87 of the 92 were run, and all were caught. `believe-an-unsigned-map` and `lease-from-the-reply` were caught
by an exception and not by a named check. Not run: `skip-the-survey-after-idleness`, `trust-a-comparison`, `unknown-is-a-failure`,
`vote-for-a-shorter-log` and `wait-for-a-longer-history`.

## After retirements, mending and copying in runs

A model that wrote none of the code checked what had changed since 48d06e0. Each run had new seeds, was made once, and had its VMs to itself.

### Promises that had no check

| Promise | Check now |
|---|---|
| Until the level rises, nodes use nothing that the release before cannot read | `WayBack`, in the simulator. It sees kinds of messages, fences and pins, not new fields or files: only a real upgrade tests those. |
| A follower has returned all that was committed before `currentAt()` | Torture records each such claim as a feed's end. |
| No copy makes an append fail | Torture fails if the client gives up while only a move, drain, addition or rotation is under way. `overloaded` is not counted. |

Still unchecked by any history: that no backlog delays a heartbeat, which only scripts test, and a neighbour's share under a flood, which torture
requires only within 60 s. On separate machines the record does not say who was cut off, so a minority's answers are judged by the other rules alone.

### Commit 652e4e72

**No rule of safety was broken.**

| Run | Seeds | Result |
|---|---|---|
| Torture on 8 cores: `crashes`, `quick`, and five runs of 200 s | 811002801 to 03, 811002901 and 02, 811003001 and 02 | Passed: 142 faults, 792,664 appends acknowledged, 897 lies |
| `frames-in-flight` on 8 cores | 811002751 | Held 7,147 of its 50,000 records, so it tested nothing |
| Simulator: 4,000 plain, 2,000 with clients, 2,000 with a thief, 1,000 hostile | each from 811027100000 | Passed |
| Simulator: 800 with a thief | from 812000000 | 812000321 stalls a shard for good, below |
| Five one-core machines, 500 appends a second | 811001 | Passed: 230,747 acknowledged |
| The upgrade, on five two-core machines, 400 a second from each release's client | 811002, 811003 | Passed: 387,325 acknowledged |

The five machines lost power singly, as a majority and three times all together, once with an emptied and an old disk. They also had an emptied disk and
an old one alone, three pauses, a partition, three rotations and a removal. The client gave up on appends only around the four outages of a majority,
and writes were back 7 to 9 s after the processes were started.

The upgrade began with a cluster that 48d06e0 had founded. While releases were mixed it had a power cut of two, a partition between old and new, a rotation, a blackout with
an emptied new node, pauses, and an emptied old node. `cluster upgrade` was refused then. All nodes went back to 48d06e0, rotated their keys, and came forward again. After
`cluster upgrade` came a rotation, and a blackout with an emptied and an old disk. Only the blackouts cost appends: writes were back after 16 s at level 1, and after 10 s at level 2.
Afterwards all ten disks verified, with equal counts of events among each cluster's members.

| Found | |
|---|---|
| Seed 812000321 | All three members are up. Both followers have filled their ration with entries of a past term, and cannot take the entry that would commit them. It is the documented gap of a long backlog, and raises its alarm. |
| 48d06e0, started after the rise, complains of `directory-position` | The manual said that it names both levels. It now says both, and to leave that line. |
| A flood in a run's first seconds fails its neighbours' appends | 145 failed, against 43 with 48d06e0 on the same seed, and none in the later floods of either. All JVMs are cold then, and share 8 cores. |
| A partition in those seconds stalls a shard for 4.6 s | 2.0 s with 48d06e0. In the 17 later ones the slowest append took 1.2 s, against 0.9 s. One run of each. |

### With the new checks

These ran on 5c60aad6 with torture's two new rules.

| Run | Seeds | Result |
|---|---|---|
| Torture on 8 cores: faults that hold feeds back; planned work alone | 812010801 and 02 | Passed: 62 faults, 181,148 appends acknowledged |
| Simulator: 3,000 with clients | from 812109200000 | Passed |
| Simulator: 5,000 with a thief | from 812109100000 | 812109103379 failed `OneOrder`, by the check's mistake |

In that seed, keys whose retirement was incomplete acked a forged tail, and so committed a deposed leader's true entry before it. The excuse
covered only forged entries. It now covers those before them, at that machine and until it hears, and the replica then finds out and copies its shard again.

Three later fixes were read, and no wrong answer was found: a forged tail that gives way within its term, `TermAudit`, and the handovers that a client keeps.
`Follower.isForged` does not ask that the entry at that place differs, which matters only if the leader lies. `TermAudit` counts members by the
node's own directory, so past members that linger in an old term might make it drop a true replica, which then counts as an empty disk. Neither was scripted.

### Tests that the code's authors had changed

| Test | Verdict |
|---|---|
| `OneOrder`'s excuse | Too wide: any machine could commit a forgery that one had been shown, or apply any forged directory. It now holds for that machine alone. |
| `Recovery` vouching after a misled replica | Too wide: it vouched whenever one had been misled. Without it, 5 of 600 seeds wait, each with so many restarts that no majority is left beside the misled member. It now vouches only then, and the manual says so. |
| `DamageTest.blankLasts...` | Mending had removed the old damage that its name is about. It now runs with and without. |
| `MisledReplicaTest.theMembersThatReplaced...` | It had dropped the order in which the replica accuses the removed leader. That order is back, and the replica mends. |
| The store's model | It let any batch be spilled. Now only one of format 2. |
| `AdmissionTest` | As strict: the old bound of 15 ms was for neighbours at 20% of capacity, and left out their wait in the queue. They wait 9, 14 and 26 ms at 20, 60 and 80%. The last is now a case too. |
| `LostWritesTest`, the codec's `HardState`, `KeyFaultsTest`, `CopiedRunsTest`, `LingerTest`, the proxies' threads | As strict. The store's model carries the fence through its real record. |
| `BudgetTest`, `BalanceTest` | Their bounds and times follow constants that were changed on purpose: a share that was doubled, and a slower balancer. |

With these narrowed, the system needed no change.

## After the archive, roles and passes over a block

### The review

All that landed after 652e4e72 was read for wrong answers, losses and leaks. Two faults were shown by a script, and fixed.

| Found | |
|---|---|
| `TermAudit` counted the members that the directory knew. Those who had left, and lingered in their last term, could make each new member drop a true log. | It now takes a majority of every generation that may be in force. The script plays the lingering members' acks. |
| A replica took an entry that it could not read, in a damaged spilled run, for one that differs from a base's end. It would have given up acked entries after it, and still counted as recovered. | Such a replica takes no base. The script shows the decision, and not the loss. |
| A replica that a base had freed of a forged log kept that log's stream names, and could not list its tenant. | The listing leaves out names without a head. |
| A node could have any name certified for HTTPS, also another node's host. | Fixed: [only the operator adds a name](moving-nodes.md#names-come-with-a-new-key). |
| `Feeds.cursorAtAppend` gives a cursor without a fingerprint. If a restore loses its event and the log grows past it, the feed goes on with no `lost_in_restore`. | Fixed: the method asks the shard for the hash. |
| A warrant does not expire, so whoever was sent one can read that node's status until the authority is rotated. | Fixed: it names a random number that the node forgets within a minute. A date would have failed at a node with a wrong clock. |
| Tunnels need no key, so any holder of a profile can use up a member's, and deny others their way round. | Fixed: [they need a key, and are shared](way-round.md). |

Nothing was found in certificates, lookups across a trim, the replay of a base, eras and tokens, provisioners' reach, freezes, `RecentSteps`,
the leader that waits out a loss of all its peers, or the counting of a block's acks together.

| Changed test | Verdict |
|---|---|
| `OneOrder`'s excuse for true entries before a forged tail | Wider, and rightly: it holds at one machine, while that has a forged tail and has not heard of the retirement. |
| Torture's proxies in processes of their own | As strict. They removed pauses that no history recorded, and no rule changed. |
| `StrainTest`, isolated for 4 s | As strict. It must outlast the leaders' wait, and still requires 1 to 256 campaigns. |
| `KeyFaultsTest`, with a report held for 1.5 s | It fails if the directory waits a fifth as long. |
| `PassTest`'s order on its held connection | As strict. Without it the connection would be moved early, which would hide a missing close. |
| `AdmissionTest` at 80% | One more case under the same bound. |
| The audit's label in `MembershipTest` and `RotationTest` | Weaker: any admin credential would have passed. They name the credential again. |
| `RestoreAudit`'s longer ids | No assertion changed. Its repeat of a lost append now never needs the archive's ids; the repeat of each first append still does. |
| `MendingTest` without a base | As strict for the eight older kinds. A base gets less: `TrimTest` flips one bit of it, in a running and a stopped store. |
| The simulator's `Recovery` | It vouches less often than it did. It does not read back what is trimmed, which was checked against the archive at the trim. |
| The simulator's `Boot` | A slow read of the archive delays the next read and no longer the next upload, as with the real threads. No check changed. |

The commit without a tally was read against P1, P8 and P9, and commits nothing that the tally would not. An ack is counted once for each seat, only
while the entry's term and log stand, and not from a key that is retired or distrusted by then. The replica's own copy needs its sync and its seat.

Release 48d06e0 was run on a folder that this build had written at level 1, and served it. After the first trim it refused the folder by its format, and changed no byte.

### Commit e7fde438

**No rule of safety was broken.** The runs are those of 652e4e72, with the archive added.

| Run | Seeds | Result |
|---|---|---|
| Torture on 8 cores: `crashes`, `quick`, `archive`, and eight runs of 120 to 200 s, three of them with an archive | 820031701 to 820032202 | Passed: 229 faults, 968,301 appends acknowledged, four restores |
| Simulator: 4,000 plain, 2,000 with clients, 2,000 with a thief, 1,000 hostile | from 820321100000 | Passed |
| Simulator: 1,000 with an archive | from 820317300000 | 820317300069 fails, below |
| Five one-core machines, 500 appends a second | 820001 | Passed: 231,808 acknowledged |
| The upgrade from 48d06e0, 400 a second from each release's client | 820002, 820003 | Passed: 395,168 acknowledged |
| On 77b98411: torture with an archive, for 120 s and for 75 s | 821032038, 7 | The first passed. The second failed, below |
| On 83daa7dd with that audit mended: seed 7 again, and four new runs of 60 s, two with an archive | 7, 822031774 to 822032233 | Passed: 70 faults, 151,307 acknowledged |

The clients gave up on appends only around the outages of a majority. All ten disks verified, with equal counts of events among each cluster's members.

| Found | |
|---|---|
| Seed 820317300069: a read is not answered within 30 s of the end | It is answered rightly after 36 s, while the store is slow. A node set no deadline on a read that waits for the archive. Since `aeff977d` it does, and the check is unchanged. |
| Torture's seed 7: an append needs the archive, which the audit of a restore has unmounted | A flood had given that stream a UUID, so each shorter id might have been archived, as documented. With no append there was no lost token, and two more complaints followed. The audit's ids are now longer than any other. |

## After roll calls, the directory's base and contested elections

A model that wrote none of the code read the riskier commits since e7fde438, and ran two rounds with a recorder and a checker of its own.

### What was found

| Found by | | |
|---|---|---|
| Reading, then a test | A roll call showed the operator's pass to every node, and a node outside a shard then read it. Receipts showed a caller's pass to the directory's members. | [Fixed](relayed-passes.md), but for members of 48d06e0 at level 1. |
| Hostile seeds 905000118 and 905400033, at 7212fd06 | A leader's `PassOver` at level 1 made an honest member save a fence, which closed its way back. | Fixed in fbe44cb9. |
| The five machines, then three local nodes | While the archive's store was down, the Java client refused appends that needed no archive as `overloaded`. Those that waited for the store filled its backlog. With random ids in half of the streams, 483 were refused in 25 s. | Fixed in bb7a2d61. The five machines then refused none in that outage. |
| Counting | No seed of 500 cut a log inside a run (`RunSplit`). | Open. Only `UncommittedRunsTest` does, and it passed with 100 seeds for each script. |

No wrong answer was found by reading uncommitted runs, spoilt records, recycled memtables, the backfill of names, the directory's base and handover,
grants for a replica set, retirement in one record, tunnels, `NativeEcdsa`, refusals of votes, or full members that give up their seats.

### Tests that the code's authors had changed

| Test | Verdict |
|---|---|
| `AppendBacklogTest` | Weaker. With its old assertions, 59 appends were refused after an overload had ended, and beside 5,000 held ones the other tenants got a tenth of the node. e1bbbbcd mended the client and put both back. |
| `ReadYourWrites.checkFeed` | As strict for events. The old rule held until feeds were made to end before trailing control entries. All seven planted bugs of feeds are still caught. |
| `RunsAreOfHistory`, and its planted bug | Rightly gone: that bug is now the design. `OneOrder` and `Durable` judge a cut run, but only in scripts. |
| `BudgetTest`, `BalanceTest`, `HedgesTest`, `LingerTest` | The old bounds were right for rules that were changed on purpose, and the new are as narrow. A busy sender now gives a move 2.5% where `BudgetTest` required 6 to 14. |
| `NodeChannelTest`, `TunnelTest`, `HttpsNetworkTest`, `PassTest`, `RollCallTest`, `StoredClusterTest` | As strict, or stricter. |
| `SimulatedDisk` | No assertion changed. An unlimited disk's free space overflowed when it was added to. |
| `LivenessFaultsTest`, `GivingWayTest`, `TrimmingTest`, `StandingAsideTest` | Their set-ups were wrong for some seeds. They assert what they did. |

### The five machines

Five two-core machines each ran a node of three clusters of 32 shards: one with one-core JVMs, one that archived to a stand-in for S3 and trimmed all it could, and one
that 48d06e0 had founded, under both releases' clients. The recorder's machine also ran each cluster's added node.

Half of the calls went through the Java client, a fifth through it to one node, and the rest over HTTPS. They were appends, conditional and repeated ones too, reads with and without tokens,
listings, followed, paged and streamed feeds, groups, and calls with foreign or revoked keys. The checker compares each reply with the final log, and with all
that any caller had seen before. It caught 30 of 30 doctored records. Its only false alarm was for calls pinned to the removed node, which the client rightly refuses.

| Each round had | |
|---|---|
| Real power cuts | Of one node seven times, of two, of three, and of all five three times: with an emptied disk, with an emptied and an old one, and with good disks, soon after the rebalance |
| Other faults | Two old disks alone, a pause of two, a partition, a one-way partition with the store down, and up to three full disks with a restart |
| Orders | Two rotations and one of the authority, three revocations, a freeze, an added node, a rebalance and a removal. Power failed in a rotation, the rebalance and the removal. |
| The upgrade | Node by node among those faults, with one node going back once, and then `cluster upgrade` |

### Results

**Neither round had a wrong answer or a lost event.** Each run was made once.

| | Round 1 | Round 2 |
|---|---|---|
| Commit | 765aaf19 | bb7a2d61 |
| Records on the five machines; appends acknowledged | 1,296,825; 369,182 | 868,847; 234,939 |
| From a majority's power cut to the last slow or failed append | 19 to 43 s | 20 to 31 s |
| Torture on 8 cores: seeds | 910000101 to 06 | 930000101 to 04, 201, 202, 301 to 303 |
| Runs that passed; their faults and minutes | 6 of 6; 89 in 13 | 9 of 9; 246 in 34 |
| Simulator | 20,000 seeds from 901000000 at 7212fd06, of which the two above failed; 20,000 from 921000000 at 030aceb9 | 11,040 from 951000000 |

Of the seeds, about 60% were plain, 15% had real clients, 15% a thief, 6% an archive and 4% a hostile member. Torture ran `quick`, `crashes` and `archive` in both rounds, and `moves` in the
second. Seed 930000203 was stopped after 17 faults, before its audit. All 18 data folders verified after each round, and without an archive the members held equal counts of events.

| Progress | What is known |
|---|---|
| Twice in round 2, a restarted member still did not count in one shard, 17 and 19 s after its start. The next fault of two nodes then stalled that shard for about 20 s. | Open. Only the cluster that trims had it. In one case the leader had stopped sending 25 entries short, as it does for a member that waits for a base. Not traced. |
| A power cut of one node beside two full disks | Appends failed or were slow for 18 to 25 s, and went on while the disks were still full. One client refused 177 as `overloaded`. |
| `crashes`, seed 930000201 | Shards stalled for 32 s after `kill-all`. The run took 415 s, against 223 in round 1 on another machine. Not traced. |
| `moves`, seed 930000303 | It passed with stalls of up to 40 s and 22,792 client errors, as [a crowded machine](a-crowded-machine.md) does. |
| The end of the authority's rotation, in round 1 | Java appends took up to about 4 s, while the recorder's machine was full. Not seen in round 2, at less load. |

The fifteen JVMs shared ten cores and restarted together, so these times say little of a node that has its machine.

Not covered: forged frames on real sockets, `frames-in-flight`, roll calls under faults, a real S3 server, a restore on separate machines, clock skew there, and a neighbour's share
beyond torture's rule. `shards move` on the five machines met the blackout before it could give its order, so their shards moved only by the rebalance and the removal.

## After the fixes that followed b6150dae

A model that wrote none of those fixes made these runs, once each, on five cores that they shared.

### Planted bugs

At d91a99f1 every check passed with no bug planted, and all 216 patches applied. **215 were caught: 73 by seeds and 142 by scripts.** The run was split among four
processes, of which one made the run with no bug. It took 76 minutes.

| | |
|---|---|
| `block-ack-after-a-cut` survived. | Its rule is now covered twice, so [the patch takes out both](bugs/replaced-tests.md#a-second-check-by-another-model). |
| `believe-a-minoritys-routes`, `ignore-a-contradiction` | Caught by an exception, and not by a named check |
| `trim-before-the-commit` | Caught only at seed 97 of its 100 |
| At 5c220194, the five new patches and the three changed ones | All caught. The other 213 still applied, and were not run again. |

With its planted bug in place of its fix, new seeds from 20270108000 found each of these bugs.

| Bug | Planted | Seeds that failed |
|---|---|---|
| [L1](bugs/l1-fresh-read-across-a-move.md) | `read-across-a-move` | 3 of 119 of `--resize` |
| [L2](bugs/l2-old-copy-elects-itself.md) | `stand-without-listening` | 3 of 7 of `--resize` |
| [L4](bugs/l4-remove-beside-drain.md) | `order-on-a-stale-look` | 2 of 18 plain ones |

### Torture, with planned work alone

Six nodes ran beside the planted bugs, but for the last run. No rule of safety was broken.

| Seed | Faults | Result |
|---|---|---|
| 20270301 | Nine of five kinds, and a put-back | One HTTPS append got 504 in a rotation: [a bug](bugs/rotation-cuts-forwarded-appends.md). |
| 20270302, twice, the second time with logging added | Rotations | Two such appends each time |
| 20270302, with the fix | Seven rotations | Three such appends in the first, beside elections, and none later. **It failed on progress in the first:** the Java client gave up on two appends after 10 s. Calls were that slow before the key changed, the nodes logged that they kept being paused, and four other runs had the same cores. |
| 20270302 at 796de971, with the cores to itself | Ten rotations, and a put-back | Passed. All 64,304 calls beside them were answered. |

### The known bugs' scripts, and new testers

All of these were run by models, on a shared machine.

At 6cbba67b all 103 scripts of the known bugs had the right outcome, and 23 of 24 variants. The other is [an idle client that knows no address](bugs/h4-idle-client-loses-the-cluster.md).
Six scripts needed a step, since a command now rightly refuses or asks for more.

| Build | Record | Calls | Faults | Violations |
|---|---|---|---|---|
| 6cbba67b | 6, 7 and 35 nodes, with delay, loss, one-way cuts and clocks that jump | 428,854 | 170 | 0 |
| 6cbba67b | The Java client of this build and of b6150dae | 225,905 | 28 | 0 |
| 6cbba67b | Operators' commands, restores and small disks | 176,551 | 60 | 0 |
| c26f76e9 | With an archive, once mixed with b6150dae | 194,981 | 43 | 0 |
| c26f76e9, 5a3f7c16 | Competing signups, revocations and freezes | 26,384 | 33 | 2, both [a new key called unknown](bugs/l20-new-key-refused-by-a-cut-off-node.md#two-nodes-that-were-cut-off-together) |
| 5a3f7c16 | Small disks | 113,839 | 24 | 0, once the rig no longer took two of three nodes for a minority, which had given 74 |
| 21be53aa | With a folder, with S3 at 100 ms, and with small disks | 646,688 | 108 | 0. One run, on overloaded cores, had a stall of 48 s that was not traced. |

The testers' other finds came from reading the code, and then trying that case.

## After atomic appends and batches

A model that wrote none of the server or client made these runs, on four shared cores that were full throughout.

A checker apart from torture's judged six records, with 365,176 calls through Java and HTTPS and 100 faults, and found no violation. The calls included all that level 4 adds.
The seeds were 470004 to 470009, on builds from 22e239fd to 1260442e: with a folder archive, S3, no archive, 16 MiB of memory, and tenants of 24 shards.

**Torture's hour failed on progress.** Seed 470064002 ran the nodes of 22e239fd with an archive, at 50 appends a second. It made 309 faults in 66 minutes, and 213,006 appends
were acknowledged. No rule of safety was broken.

| What failed | Cause |
|---|---|
| Two shards took no writes for over two minutes after `node lost` had exited with 0 | The command told only the nodes that answer its first survey. One that had just started was not told. It had led both shards, and a candidate must have the statement itself. |
| 126 HTTPS calls during `rotate-authority` | Torture's. After a liar, its caller uses `crl.pem`, and so refuses the nodes until it has the new files, as the manual says. |
| `repair` rebuilt nothing, which ended the run | Torture's. After 15 replacements, three of the five remaining nodes shared a zone, and no repair may give a zone a majority. |

An earlier start, seed 470062401, was stopped after five minutes, because torture's copies of disks filled the holes of sparse files.
