# One cycle for every node, and an index that keeps pace

**Problem.** [The last round](per-entry-cost.md) made stages cheaper and the whole dearer: 141 to 147 µs an append at 100,000 a second, against
the release's 129 to 135, for no known reason. [Five four-core servers](several-cores.md) held 20,000 a second, and BookKeeper 40,000 to 60,000.

## The account

Five four-core virtual machines, 4,096 shards, flat tenants, no reads, on their disks. Each column is one run: async-profiler's samples of all five nodes,
in µs for an append, over 30 or 40 s after 45 or 50 of warm-up. The boxes differed by up to 35%, and one box by 10% from minute to minute, so
read the shares. Interrupts and switches are counted in whatever they fell on, and are 41 µs of the second column. The tunnel between the machines is not counted, and takes about 90 more.

| Stage | `48d06e0`, 35,000 | Before, 35,000 | With the index's changes, 35,000 | And the cycle, 40,000 |
|---|---|---|---|---|
| Index: files and merges | 14.3 | 17.0 | 14.7 | 15.2 |
| Index: lookups | 8.2 | 11.4 | 8.0 | 6.2 |
| Index: adding | 7.2 | 4.4 | 4.4 | 3.8 |
| Signatures | 17.4 | 21.6 | 21.3 | 9.6 |
| SHA-256 | 20.2 | 21.9 | 21.9 | 19.5 |
| Framing, TLS and sockets | 44.6 | 52.0 | 52.1 | 39.8 |
| Sleeping and waking | 11.7 | 12.6 | 12.5 | 10.6 |
| Writing and syncing the log | 16.6 | 18.3 | 18.5 | 10.3 |
| Log records and catalog | 13.0 | 16.1 | 16.3 | 13.8 |
| The gate | 13.1 | 11.8 | 11.8 | 8.8 |
| Take, ack and commit | 25.9 | 18.5 | 18.7 | 14.3 |
| The leader, on both sides of the loop | 23.4 | 26.8 | 26.7 | 22.1 |
| Ticks | 4.5 | 7.3 | 7.5 | 5.5 |
| The collector and the compiler | 14.0 | 9.4 | 5.3 | 3.4 |
| All | 236 | 250 | 240 | 184 |
| Of that: the loop; links; clients' sockets | 71; 78; 36 | 69; 87; 44 | 69; 87; 40 | 55; 61; 34 |

In the third column two nodes had a larger heap and one another collector. In the last all had the larger heap, the pause was 3 ms, and the rate was higher.

## The regression

It was several things, and the flags were not the largest.

- **Merges starved.** The [budget](budget.md) gave index files less time than they need on a busy node. One merge crawled for 48 s, until 16 files waited,
  and every lookup searched them all. Then it was late, and two merges took 60% of a core for four seconds. Now a file's steps are due by the rows that
  have arrived: two are written, and two merged, for each that is added. Idle time only makes them sooner.
- **Streams' names** are a third of an index file while most streams are new, as they are in this load's first four million events. They stay.
- **Every long frame read the thread's clock twice,** to price copies: 1.8 µs. It now does so only while history is arriving.
- **Shares of a node, passes and the balancer** added about 5 µs to the leader and the ticks. They stay.
- The release also fell behind at this rate, so its flushes were larger, which flatters its column.

## The cycle

A node of several cores took arrivals and flushed every 1.2 ms, and did nothing between. So an append waited for a flush four times: to be sealed, to be
synced, to be acked and to be counted. A small node [syncs first](small-nodes.md), then sends its entries and acks in one frame, and counts acks as they come. We had
thought that this suits only a loop that shares the network's thread. A throwaway switch changed the cycle every 4 s on warm nodes. A p99 is that of the median second.

| Cycle | 10,000: p50 / p99 | 25,000 | 40,000 | Idle, points more, at those rates |
|---|---|---|---|---|
| As it was, 1.2 ms | 9.7 / 17 | 14.0 / 25 | 22.3 / 67 | |
| Send before counting commits | | 13.3 / 25 | | 0 |
| Count acks between flushes | | 12.1 / 28 | | 0 |
| That, at 2.4 ms | | 14.6 / 24 | | 7 |
| That, with a sync as soon as a block is taken | | 13.1 / 25 | | 3 |
| Sync first, 1.2 ms | 7.4 / 16 | | | −2 |
| Sync first, 1.8 ms | 7.9 / 14 | | | 5 |
| **Sync first, 2.4 ms** | 8.6 / 14 | 12.5 / 23 | 19.6 / 49 | 9; 7; 4 |
| Sync first, 3.6 ms | | | 20.5 / 52 | 5 |
| Sync first, 5 ms | | | 23.9 / 61 | 6 |

So every node now has that cycle, and a branch is gone. The pause is 2.4 ms, and stretches to 3.6 as cores run short. At light loads it is as short as it was.

**Where the time goes now,** at 40,000, as medians in ms from a throwaway trace: 0.3 to the loop, 2.8 until sealed, 3.4 from a follower's taking to its
ack, 1.5 from the first ack to the second, and two round trips of 3.1 to 3.5 through the tunnels. An append took 15.7. BookKeeper's client writes to the bookies itself, and makes one round trip.

## Smaller changes

| Change | Gain |
|---|---|
| A written memtable is cleared and used again. A reader asks afterwards whether that has happened, and then starts again. | Its 22 MB of new arrays had the collector mark the heap every few seconds: 45 pauses in a run in place of 64, and 4 µs with the next row |
| The heap starts at 12% of the memory, not 6%. A pause takes 6 to 12 ms at any size. | With 60% of it young, 16 pauses in that run. We kept 40%, for small heaps. |
| A stream without events needs no lookup of its ids | With the merges' pace, 2 to 3.5 µs of lookups |
| An upgraded node serves from the release's index files, and reads each stream's first entry in the background | The first start no longer takes 3.6 s for each GB of log |

## Priced, and left

| Idea | Price | Why not |
|---|---|---|
| One buffer from socket to log | All copying and zeroing of payloads is 10 µs of 250 | Over a third is inside TLS, and most of the rest is the first touch of bytes from another core, which one buffer would also pay. |
| One thread for clients and links | 4 points more idle time at 30,000 | The median rose from 13 to 16 ms, and that thread was three quarters full. |
| Sealing every 3 ms, and acking every 1.2 | No more idle time | The median rose by 4 ms. |
| The JVM's own inlining and trap limits | Within the boxes' drift: 0 to 10% on four cores, and 0 to 5% on 32 | They are there for failover. |
| The parallel collector | The same CPU | A p99 of 31 against 13 to 17, on 32 cores. |
| Netty's older allocator | 1.7 µs | It keeps 4 MiB for each arena. |
| A shard's state in one flat row | Not built. All reading ahead is 10 µs of 250. | The row would still be one miss in each visit. |
| Two loops | Not built | The loop runs 54% of the time at 60,000, when the box has a fifth of its time left. |

**Effects as data** would not make the core clearer. etcd's `Ready` serves one log. Here thousands of replicas share each signature, frame and sync, so the node would merge
thousands of small lists in each turn, where `Flusher` now gathers them as they arise. Most of `Host`'s methods are questions, such as whether a link has room, and would stay calls.
The simulator already runs the core unchanged. What was done instead is that other threads get `LoopView` and `ShardsView`, so the compiler says what they may touch.
`Reads` and `Appends` still have methods for both sides.

## Wrong guesses

- That copies of the payload were a large part. We had counted them, and not priced them.
- That a longer pause must cost latency. It did in the old cycle, three times over.
- That the budget's least share for the index was enough. Work that everything stored adds to must be paced by what is stored.
