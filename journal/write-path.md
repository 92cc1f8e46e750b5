# How the log reaches the disk

## The problem

Five nodes on one disk must each take 100,000 runs of 2.5 KB a second, which is 1.25 GB/s, and a lone write should
cost little more than one sync. Earlier `fio` runs showed that these pull apart. Direct writes over blocks that already
exist were the fastest for small writes. But this log is never overwritten, so it has no blocks to recycle, and writing
them first doubles the traffic of a disk that is already the limit.

## The options

Commit `c2f3f48` has all of them behind `-Dhawser.writePath`. They were measured with `StoreBench` on the 32-core
machine (ext4 without a journal), while other builds kept the load average between 24 and 43.

Lone writes, measured one variant after another, gave no stable order in that noise. The figures below come from six
processes run at the same time, each at 300 writes a second, three times. The five-store runs were one after another,
twice each, offered 100,000 runs a second; a rate above that is a store catching up on its warm-up.

| Path | Lone write, p50 ms | Writer CPU for it, µs | Five stores, runs/s each | Their p99, ms | Writer CPU a run, µs |
|---|---|---|---|---|---|
| Buffered | 0.87, 0.86, 1.04 | 340 to 398 | 54,000; 67,000 | 200; 290 | 8.0 to 10.7 |
| Direct, sparse file | 0.73, 0.70, 0.91 | 315 to 377 | 112,000; 117,000 | 33; 49 | 1.1 to 1.5 |
| Direct, `fallocate` | 0.71, 0.69, 0.83 | 322 to 384 | 98,000; 119,000 | 37; 50 | 1.1 to 1.3 |
| Direct, segment zeroed when it is opened | 0.61, 0.64, 0.79 | 263 to 328 | 89,000; 105,000 | 293; 210 | 1.0 |
| **Direct, sparse, small writes take 256 KiB of zeros along** | 0.63, 0.67, 0.77 | 272 to 340 | 104,000 (an earlier run, load 16) | 24 | 1.7 |
| The same with `O_DSYNC` and no sync call | 0.64, 0.66, 0.80 | 261 to 326 | 105,000; 114,000 | 40; 127 | 1.1 to 1.2 |

## The choice

Zeros ahead of small writes matches the zeroed segment for lone writes, and for large writes it is the sparse path.
It needs no native call and no second thread, and an idle node's segment takes almost no space, which matters with 600
nodes on one disk. Buffered writes cannot reach the target. `fallocate` and `O_DSYNC` gained nothing that these runs
could show.

The zeroed segment's tail is partly this variant's own fault: it zeroes on the writer's thread. Doing it in the
background would still write every byte twice.

## io_uring

Commit `9a0a50f` submits the write and its sync as one linked pair, through `java.lang.foreign`, behind
`-Dhawser.ioUring=true`. It was measured on whole five-node clusters under the standard load, by a build that could switch
between the paths while running, in trials of 3 or 4 s. Times are one node's, in µs.

| Rate | Path | Write and sync, p50 | p99 | Append p50 / p99, ms | CPU µs an append, all nodes |
|---|---|---|---|---|---|
| 2,000/s | **Write, then sync** | 356; 387 | 890; 1,052 | 1.8 / 3.8 | 3,159 |
| | `io_uring` | 457; 497; 587 | 1,143; 1,243; 1,468 | 2.1 / 4.2 | 3,332 |
| | `O_DSYNC` | 387 | 1,052 | | |
| 50,000/s | **Write, then sync** | 968; 1,351 | 2,420; 5,124 | 9.4 / 20 | 315 |
| | `io_uring` | 1,596; 1,596 | 5,124; 6,579 | 14 / 30 | 332 |

The last two columns are from one pair of neighbouring trials. At 50,000/s the host withheld 0.2 to 2 cores, and the
times follow that too. `io_uring` was never quicker, and was removed. It saves two system calls, but the kernel gives a
sync to a worker thread, which adds two wake-ups; and with one write in flight there is nothing to batch.

## The log's part of an append at 2,000/s

In the trial above with a p50 of 1.8 ms, the loop saw a flush become durable after 0.64 ms. The medians of its parts:

| Part | µs |
|---|---|
| Until the writer starts | 86 |
| Encoding and indexing | 13 |
| The write | 155 |
| The sync | about 200 |
| The rest: waiting behind the group before, and waking the loop | about 180 |

A leader's own flush overlaps its followers', so the log is about a third of an append, and a free one would still miss the
target of 1 ms. Five nodes write and flush at the same moment on a disk with one queue; a lone `fio` writer took 170 µs
for both. The disk has no forced unit access, so `O_DSYNC` is the same two requests. Writing on the loop would save both
hand-offs, but a hung disk would then stop the loop; it was not built.

## Wrong guesses

- Existing blocks were expected to halve a lone write's time, as they did in `fio`. They saved about a tenth. The
  hand-offs between threads on a busy machine may hide more; that was not measured.
- Opening a segment takes three syncs on the writer's thread, and was the suspect for a p99 of 15 ms in one run. With
  timers on each step, no opening took 4 ms in 3 GB of log, and that run's p99 was 2.8 ms.

## What follows from it

- Each group is padded to a block and synced before the next is written. A torn write can then touch only the last
  group, and always leaves a sector of zeros, which is how recovery tells it from rot.
- Direct writes leave nothing in the operating system's cache, so the write buffer is also the cache of recent entries.
  Older reads are random. Reading 128 KiB around the second record asked for in a window ([now the second miss](bulk-reads.md#what-it-costs-the-appends)) raised cold reads of 300 shards
  from 16 to 38 MB/s, and of all 4,096 from 118 to 192 MB/s. It did not help 10 shards (14, then 11 MB/s), and one
  warm run fell from 247 to 180 MB/s.
- The first plan for repair and for giving space back was to append the records again. That puts a shard's runs out of
  order in the log, and a rebuild would have to sort them. So a record keeps its address for ever: a repair is a patch
  file, and a packed segment has a table from address to offset.
