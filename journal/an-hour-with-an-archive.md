# An hour with an archive

The first hour failed. The second, after the fixes, acknowledged every append on flat disks, and its archive verified. Only half of it was read back through the feed.
[The cost of archiving](the-cost-of-archiving.md) has a page of its own.

## The second run

`bench/years` at `4889fd06`: 15 one-core machines with 8 GiB disks took 6,250 appends a second, each read back, from Zipf tenants on a six-core machine that stayed over a third idle.
The store was SeaweedFS 4.18 on three more, and had first taken 55 GB as a trial.

| Minutes | What happened | Data folder, MiB: median; most | Heap after a full collection, MiB | p99 of the median second, ms |
|---|---|---|---|---|
| 0 to 15 | A node and a zone are killed | grows to 4,976 | none yet | 69 to 74 |
| 15 to 25 | Trimming begins. Keys rotate, and a node freezes. | 5,311; 5,618 | 148 to 179 | 75 to 76 |
| 25 to 35 | A machine is lost, the store stops for 90 s, and a node is emptied | 5,373; 5,828 | 166 to 186 | 80 to 85 |
| 35 to 45 | Shards move, and the store stops again | 5,385; 5,943 | 187 to 199 | 69 to 71 |
| 45 to 60 | A zone is killed, keys rotate, and a node loses its snapshot | 5,356; 6,010 | 171 to 196 | 65 to 78 |

The lost machine was not planned: its platform reported it gone in minute 24, with its logs, so we do not know why. We replaced it from its first bundle with `keys enrol`, and it was ready in minute 30.

| | |
|---|---|
| Calls | All 22,503,445 appends were acknowledged, and as many token reads were right. The p99 was 104 ms, and 565 in the worst 5 s. The longest stall was 914 ms. |
| Outages of the store | The median second's p99 was 48 ms while nothing could be archived, and about 110 just after. No node's lag passed 331 MiB. |
| Heap | It rose by about 20 MiB between the first collections and minute 40, and no further under load. While the feed was read it was 154 to 228 MiB. The longest collection in the hour took 478 ms. |
| `archive verify` | Passed: 22,971,744 events with the warm-up's, 49.3 GiB, in 428 s |
| The feed | **Unfinished.** It had read 11,565,256 events, all right and in order, when our time on the machines ran out after 13 minutes. So no stream's count was checked. It shared a saturated store with `verify`, and ran at about 60 MB/s alone. Allow it 20 minutes. |
| The emptied node | Ready about a minute after its start, under load |

## The first run

No answer was wrong, but a backlog filled two disks, and about 19 of 102 shards took no writes for the last 16 minutes.
The load was the same. The build was `8dc049ae` with the changes through `09237c09`, and nothing else from between them.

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
