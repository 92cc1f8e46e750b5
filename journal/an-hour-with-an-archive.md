# An hour with an archive, and what it costs

**The hour failed.** No answer was wrong, but a backlog filled two disks, and about 19 of 102 shards took no writes for the last 16 minutes.
The causes that we found are mended, and the hour has not been run again.

## The run

`bench/years`: 15 one-core machines with 8 GiB disks took 6,250 appends a second, each read back, from Zipf tenants. The store was SeaweedFS 4.18 on three
more machines. The build was `8dc049ae` with the changes through `09237c09`, and nothing else from between them.

| Minutes | What happened | p99 of the median second, ms | Failed appends |
|---|---|---|---|
| 0 to 13 | A node and a zone are killed | 99 to 112 | 0 |
| 13 to 21 | The store is full, by our mistake in setting it up. Keys rotate. | 60 to 79 | 0 |
| 21 to 42 | A node freezes, another is emptied, shards move, and the store stops twice for 90 s | 85 to 142 | 0 |
| 42 to 60 | We roll in a mended build, a zone at a time, though two disks are nearly full | 227 to 375 | 726,241 of the hour's 22.5 million |

| | |
|---|---|
| Disk | Ten nodes settled at 5.0 to 5.5 GiB. The five that share the busiest shards never worked off the eight minutes' backlog, and three of them filled. |
| Heap | 108 to 227 MiB after each full collection, of which a node had one every 5 to 15 minutes. The longest paused for 560 ms. |
| Reading back | 21.8 million token reads, and then 15.5 million events through the feed, were right. The feed stopped at the stalled shards, so no stream's count was checked. |
| `archive verify` | Passed: 20.7 million events, 44.4 GiB, in 353 s. `archive flush` had timed out, so the rest was on the nodes alone. |

## What it and its rehearsal showed

| Fault | Now |
|---|---|
| Each volume took new arrays of 16 to 32 MiB, so full collections came every two minutes or so. | Two buffers are used again. |
| Archiving took one step in each turn of the loop, which on one core is about 3 MB a second, however much time is spare. | A turn's slice is filled. |
| A check takes over 2 s there, after which the leader asked all four members. It always asked the same two first. | They take turns, and the rest are asked after 15 s. |
| Archiving gave way to callers even while the disk was at stake. | It then has the index's urgency, as freeing trimmed segments has. Simulated only. |
| Unarchived entries were kept on top of the usual 65%. | What is archived makes room, from 75% on. Simulated only. |
| A follower that fills up alone takes no entry, and so learns of no certificate. | It is offered bases. That empties it in the simulator. **It did not empty the two real nodes,** which had by then used up their `reserve` and could write nothing. [That is mended since](full-disks.md). |
| **Two members are full, and a third restarts.** Three members then hold every entry, and commit nothing. | [The full members stand aside](full-disks.md). |
| The load's ids were not in order, since their hex had no fixed width. Seeking them took 18% of a node's CPU samples. | They are, unless `--random-ids` is given. |

## The cost

The target is 15% of capacity. We measured CPU at a fixed load, and **it misses.** Five one-core machines took 2,083 appends a second with reads, for 150 s after
270 s of warm-up, at `449f9b94`. That is before members took turns. `local-retention` was 800 MiB.

| Machines | | CPU an append, µs | Idle, % | p50 / p99, ms |
|---|---|---|---|---|
| First five | No archive | 619 | 43 | 23 / 51 |
| | S3, two runs | 812; 771 | 28; 33 | 38 / 153; 33 / 123 |
| Second five | No archive | 653 | 40 | 26 / 68 |
| | S3 | 864 | 23 | 42 / 230 |
| | S3, with random ids | 932 | 20 | 46 / 352 |

That is 25 to 32% more CPU, and 8% more again for random ids. No call failed. In a profile, over a third of the archive's thread was in the AWS SDK, and the JIT was still
busy, so a longer run may cost less. In the hour the machines were 24% idle while they archived, before any trim, and 30% while the store took nothing.

Without an archive, `96d75ce9` left such machines 46% idle, and `48d06e0` 34 and 41%. Their CPU was 600 µs, against 682 and 595. The load machine was too small
in those runs, so they say nothing of latency.

## Other figures

Five nodes, the store and the command shared 8 cores, at `96d75ce9`. Two shards had 3.7 GiB archived, and `local-retention` was 32 MiB. Caches were dropped before each read.

| | Three runs, unless one is given |
|---|---|
| An emptied node is ready | 2.0 to 2.1 s; with 35 MB and no archive, 2.1 to 2.5 s |
| A stream of 1.7 GB; a feed | 112, 136 and 175 MB/s; 131, 157 and 180 MB/s |
| A stream with one event in 10,000 | 73 events in 1 s, the command's start included |
| `archive verify` | 37 to 42 s, which is 50 MB/s for each shard |
| A restore, until its nodes run | 51 s; with `--quick`, 7 s |

## Segments are not recycled

Writing over a trimmed segment would spare [the zeros ahead of the log](small-nodes.md#zeros-ahead-of-the-log). We priced it on one core, with a synced write of 56 KiB every 10 ms.

| Three runs each | CPU, % | p50, ms | p99, ms |
|---|---|---|---|
| Zeros ahead | 5.5, 5.8 and 19.2 | 0.58 to 0.64 | 2.2 to 2.7 |
| Over an old file | 5.5, 5.9 and 8.4 | 0.59 to 0.66 | 1.4 to 1.8 |

It gains about a millisecond of p99, and no CPU that those runs could show. But a torn write is told from damage by its sector of zeros. In an old file every power cut would
look like damage, and make the node count as empty. So a trimmed segment is deleted.
