# What a full node pays for each entry

The index, taking and acking, the leader, the gate and the log's records cost about nine times what a bare Java path pays. We set out to halve
each, and to reach 75 µs an append at 100,000 a second. **We missed.** The index fell by a third. Then [passes over a block](#passes-over-a-block)
took about 40% off taking and acking, a third off the records and the tenant's check, and next to nothing off the leader and the gate.

## The first account

Five nodes, each pinned to one core of an eight-core virtual machine, with 4,096 shards, flat tenants, 2 KB events, no reads and
files in memory. Different builds ran on different nodes of one cluster, since machines and minutes differ by more than the changes do.
Figures are async-profiler's shares, scaled to µs of five such nodes for an append. This is one run, at 12,000 a second after 85 s of warm-up.
It is too short for the index to merge any files, and one node's total differed from its twin's by up to 5%.

| Stage | Before, two nodes | With the index's changes, one | With [two first steps](#two-first-steps) too, two |
|---|---|---|---|
| Index: writing files | 7.9 | 4.9 | 5.4 |
| Index: lookups | 4.8 | 3.3 | 3.4 |
| Index: adding | 3.4 | 2.4 | 2.5 |
| Take, ack and commit | 26.2 | 27.3 | 24.4 |
| Log records and catalog | 17.2 | 16.1 | 15.2 |
| The leader | 12.9 | 14.7 | 13.1 |
| The gate | 9.3 | 8.9 | 8.4 |
| The directory, mostly finding tenants | 6.7 | 7.6 | 4.9 |
| Signatures, SHA-256 and TLS | 43.4 | 45.1 | 43.8 |
| Sockets and framing | 50.8 | 51.2 | 50.4 |
| Writing the log | 54.6 | 55.1 | 54.1 |
| The rest | 19.7 | 20.6 | 21.5 |
| All | 257 | 257 | 247 |

The first column also lacks a quarter of an hour of other changes. Writing the log is inflated, probably because this machine gives freed
memory back to its host, so that every page of a file in memory is touched for the first time. Over half of writing the index's files is the same.

The hot lines are first reads of fields. One cache miss on each replica is about 1 µs in this table, and by our count of the code a follower reads some
sixty cold lines for an entry, in four visits: taking it, its sync, and two acks. Payloads empty the cache between visits.

## The index

No format changed, so an upgrade rebuilds nothing.

| Change | Before | After | Run |
|---|---|---|---|
| A radix sort, rows fetched 64 at a time, merges that read whole groups, and parity by lines, not columns | 12.7 | 7.9 | 18,000 a second, overloaded, with merges; without the system calls that write rows |
| An add reads its four hash cells before it fills any | 4.7 | 3.3 | 13,000 a second |
| A lookup reads every file's bucket before it searches any | 3.5 | 3.0 | the same |

## Reading ahead failed again

Commit `7aea514c` had each replica list its twenty or so objects, and read a block's replicas in flat passes before each visit.
Taking and acking went from 32.3 to 35.6, records from 20.5 to 16.1, and the whole from 304 to 309. On nodes with several threads it was the same.
Reading a block's tenants ahead, step by step, took the directory from 8.5 to 6.6.

**Wrong guess.** [A pointer chase](cache-misses.md) says that overlapped misses cost 8 ns each, so we expected to hide most of the stage. Four overlapped
reads of hash cells took 430 ns. We suspect nested page walks, which overlap poorly, but the machine has no counters to show it. Touch fewer lines instead.

## Two first steps

| Change | Gain, in four runs |
|---|---|
| A block notes its sync and its acks, and visits its replicas once, when they can commit. A tick, or any ack of a single shard, has them counted sooner. What an ack needs lies in fewer objects. | 3 to 9 of taking and acking, and 1 to 3 of records |
| The gate remembers each tenant of one shard as a flat row of its id, name and shard | 0.4 to 2.7 of the directory |

**Wrong guess.** From the count of lines we expected the first to save 16. Together they took 2 to 4% off a warm node. In the first minute
they gained nothing, because the compiler had more to do.

## Passes over a block

A test in C said why reading ahead had failed. Between visits it streamed 600 KB, as payloads do, and then read 24 objects:

| ns an object | One after another | Together: one line each | Together: four lines each |
|---|---|---|---|
| Spread over 8 MB | 184 to 228 | 17 | 32 |
| Over 64 MB | 256 to 284 | 28 | 48 |

So misses do overlap, and it is objects that cost, not lines. Twenty objects in each of four visits cost 13 µs even when they overlap.
Now a replica has three visits, and each reads ahead only what it will use (`ReadAhead`).

The rig is that of the first account, at 14,000 a second after 70 s of warm-up. There was one run for each kind of tenant, with two nodes of the
build before and three of the build after. The nodes were near saturation, with a p99 of 135 to 196 ms.

| Stage | Flat: before | After | Skewed: before | After |
|---|---|---|---|---|
| Take, ack and commit | 25.0 to 26.5 | 14.5 to 16.6 | 24.1 to 25.0 | 15.7 to 16.6 |
| Log records and catalog | 19.9 to 20.7 | 12.5 to 13.4 | 17.7 to 18.1 | 11.8 to 12.5 |
| The directory, mostly tenants | 7.9 to 8.4 | 4.6 to 5.4 | 6.6 to 6.7 | 4.9 to 6.2 |
| The leader, on both sides of the loop | 20.0 to 22.8 | 19.0 to 21.0 | 22.5 to 22.8 | 19.8 to 20.5 |
| The gate | 11.8 to 11.9 | 10.8 to 12.0 | 11.0 to 11.1 | 10.6 to 11.2 |
| Index: lookups and adding | 11.3 to 12.2 | 12.4 to 14.2 | 10.0 to 10.6 | 11.4 to 12.5 |
| Index: writing files | 33.6 to 34.6 | 39.2 to 40.6 | 33.4 to 33.8 | 34.4 to 35.0 |
| Signatures, SHA-256 and TLS | 44.9 to 45.1 | 45.6 to 47.5 | 45.0 to 46.3 | 47.3 to 48.2 |
| Sockets and framing | 43.4 to 45.1 | 46.0 to 48.2 | 43.2 to 44.3 | 48.0 to 49.5 |
| All | 267 to 272 | 255 to 258 | 257 to 259 | 249 to 257 |

The stages that changed lost about 20 µs, but the whole lost only 13 with flat tenants and 5 with skewed ones. The index and the sockets were
dearer on the newer nodes. We did not find why. Writing index files includes a merge, the first touch of pages in memory (16 µs), and a tree
of stream names (7 µs) that has since become a sort.

Each step by itself, in one cluster with the step before it. There was one run each, so a difference under 1 µs is noise.

| Change | Gain | Kept |
|---|---|---|
| [Two first steps](#two-first-steps): count a block's acks once they can commit; flat rows of tenants | 2.5 to 3 of taking, 1 to 3.5 of records, 1.5 to 3 of the directory | yes |
| Read ahead for each pass, and store a block with one call | About 4 more of taking, and 3 to 5 of records | yes |
| A majority's acks that are counted together commit without the replica's tally | 1 | yes |
| Admitted appends reach the loop up to 64 at a time, and are read ahead | 0 to 2 | yes |
| Count every ack as it comes, now that a visit is cheap | No difference, before the commit without a tally | no |
| Read tenants' objects ahead, in place of the flat rows | 1 to 2 worse | no |
| Read ahead both lookups of an append, and the rows of a bucket | none | no |

**Why a commit may skip the tally.** It does so only if the newest configuration is not joint, seats every member and has no learner, and
the entry comes after it. A block's ack is a recovered, seated member's, so `Quorum`'s rule is then a count. Every other case goes to the tally.
Counting an ack later is the same as the network delaying it. Three planted bugs cover the count.

**Wrong guesses.**

- From the C test we expected 30 ns an object, and taking and acking at 7. By the profile an object that is read ahead costs about twice that.
- We expected to halve the leader. Its profile stayed flat: no line costs more than 0.7 µs.
- We expected reading a block's index cells ahead to halve adding rows. It made no difference that we could measure.

## Beside the last release

Commit `0fa78fa4` and `48d06e0` ran in turn, three times, on one 32-core machine. The newer build has many other changes too, so this
does not price the passes. Each load had 2 s of warm-up and 8 s measured, in the table's order, on one new cluster in memory and then one on
disk. Each cell has the three runs. The floor ran before each run of the release.

| | The last release | This build |
|---|---|---|
| In memory, no reads: CPU in µs at 80,000, the first load | 155, 148, 158 | 180, 171, 172 |
| At 100,000, flat. The floor took 56, 53 and 53. | 134, 129, 135 | 147, 141, 143 |
| Its p99 in ms. The floor's was 14, 9 and 13. | 20, 17, 18 | 27, 29, 15 |
| At 100,000, skewed: CPU | 163, 129, 136 | 141, 138, 148 |
| Its p99 | refusals, 15, 20 | 54, 16, 24 |
| On disk, with reads: served of 60,000, skewed | all | **28,000, 26,000, 22,000** |
| The same, flat | all, 51,000, all | **11,000, 11,000, 8,000** |
| HTTPS at 30,000: p99 | 26, 51, 15 | 25, 45, 48 |
| At 2,000: p50 / p99 | 1.9 / 3.5, 1.9 / 4.7, 1.8 / 3.4 | 1.8 / 4.7, 1.9 / 4.9, 1.9 / 5.3 |

**So the whole build is 7% dearer at 100,000 than the last release, and every target on this machine is missed.** The index now also holds
stream names, and these short runs leave the compiler busy. We did not divide the difference among those and the other changes.

**With reads at 60,000 it collapsed.** Calls took seconds and were refused, with no election and no wrong answer. The load
process took about three cores, half as much again as with the release, while the nodes took less. A profile of the client found the cause. Its leases were in a map that
probes linearly, under keys that nearly all collided, and reads use five times as many of them as appends do. The keys are now spread.

Commit `5c6d1f61` then ran by itself, three times, and refused nothing at 60,000. The release's figures are from the runs above, on another machine.

| At 60,000 with reads | The last release | With the keys spread |
|---|---|---|
| p99 in ms, skewed | 22, 22, 19 | 33, 62, 31 |
| Flat | 137, refusals, 23 | 78, 442, 19 |
| CPU in µs: nodes; the load | 197 to 217; 33 to 37 | 215 to 237; 36 to 39 |

## What is left

- A shard's steady state in one row of a node-wide array, shared by the replica and the catalog, was not tried. It could save the 5 µs or so of reading ahead.
- An append's lookups wait for a page walk in each index file. They would overlap only if a frame's requests were looked up together.
- A payload is copied three times on a follower, outside TLS, and ten times or more on its leader.
- No check fails if a block's entry that goes the long way is stored before those taken ahead of it. `Blocks.take` keeps that order.
