# Getting data out in bulk

The target is 200 MB/s from cold data, with the command's start included. Five nodes share one disk. Each figure is one
run, and the last column moved more data on a calmer host, which itself helps: a command spends 0.6 s starting, and
compiles for seconds more.

| MB/s | Before, 0.5 to 1.5 GB | `9b591f5`, the same size | `d9a3def`, 0.8 to 2.3 GB |
|---|---|---|---|
| Scan | 107 | 203 | 260 |
| Feed | 107 | 103 | 186 |
| Export | 94 | 99 | 249 |
| Verify a folder | 120 | 190 | 280 |
| Catch-up | 125 | 148 | 149 |
| Copy of one shard | | 128 | 182 |

## Scans, feeds and exports

A scan fetched one page at a time. Versions have no gaps, so it now asks for several ranges at once. Long pages under a
token used to run on the threads of short reads, and now go to the bulk pool.

**First design for feeds and exports:** more pages in flight, from all replicas, and hashing on all cores. It gained
nothing from cold data. A tenant's shards lie mixed in the log, so each of the five nodes read all of it: 2.1 GB from the
disk for 0.4 GB of events. **Second:** a reader keeps to one replica. The feed stayed short of the target until it
was [read ahead](reading-ahead.md).

## Verifying a folder

Decoding on all cores and then replaying on one was hardly faster with thirteen workers than with one: the replaying thread
spent its time fetching objects that other cores had written. Now a shard's records are decoded, replayed and audited in
one lane, while the next batch is read. The collector had also taken 5 s of 14, with a young generation of 20 MB.

## Catch-up

Two thirds of the receiving network threads' time went to signatures. Shards came one after another, so the runs of a
flush arrived too far apart to share a check. They now go through the log together, oldest first. That made all 4,096
replicas ask for a checkpoint every 300 ms, so one that is copying now waits ten times as long.

In a profile of the empty node, signatures are half of its link threads' time, and the compilers take a third of all its
CPU. It stores little for 2.5 s. With four reads in flight to it from each peer it copied 1.5 GB at 185 MB/s, and with
eight at 207. So a sender that has few appends now keeps eight. A longer copy is faster, as the start counts for less.

Under load, the worst second (p99 118 ms) came a second after the node's start, probably as it began to take back its
shards on cold code. A leader now waits until that node has CPU to spare. The scenario also stalled node 1 for 90 ms with its own first request
for metrics, which it now makes earlier. Three trials at 25,000 a second then held the limit, though they ended before most
shards had returned:

| Reads in flight for each peer | Behind | Ready after | Append p99, and worst window |
|---|---|---|---|
| 1, and shards return only after the copy, slowly | 1.7 GB | 21 s | 16; 21 |
| 2, and the same | 0.7 GB | 14 s | 18; 23 |
| **4** | 2.8 GB | 17 s | 16; 17 |

A slower copy bought nothing, so it was not kept. Their worst seconds, 24 to 33 ms, were those in which the node's links
came up. The [published run](runs-on-one-machine.md#faults-and-overload) includes the return of 820 shards, and just misses.

## One long shard

Moving an empty shard takes 1.5 s, and 0.9 s of that is the command's start and order. The copy itself runs at about
330 MB/s. It is one thread at each end, both about 3 ms a megabyte, of which hashing is the largest part; so a parallel
sender alone would gain little. On a busy machine, whole moves ran at 178 MB/s with the kernel's read-ahead, 155 with single
windows, and 185 with four windows ahead. The command also overslept the end by up to a fifth of the wait, and now by a
twentieth. The target is still missed for a shard of 0.8 GB.

## What it costs the appends

Scans at 198 MB/s once raised the appends' p99 from 13 to 61 ms. The disk serves one queue. Beside a buffered reader
that goes in order, `fio`'s synced 64 KB writes had a p99 of 6.6 ms for the write and 8.7 for the sync, against 0.3 and
0.4 alone: the kernel reads up to 8 MB ahead here. Beside twelve readers of 128 KB they took 1.3 and 2.1 ms.

One build could switch between designs, and timed each stage. Trials of 6 s at 25,000 a second, in this order on one
cluster. *Withheld* is the cores that the host did not give.

| Design | Scanned, MB/s | Append p50 / p99, ms | Write and sync, p99 | Withheld |
|---|---|---|---|---|
| The kernel reads ahead | 185 | 10 / 27 | 5.6 to 6.6 | 2.5 |
| **Own windows of 128 KiB, on the second miss** | 214 | 7.7 / 16 | 3.7 to 4.3 | 0.3 |
| And no read-around in the index files | 239 | 7.4 / 18 | 3.4 to 4.0 | 0.1 |
| And two threads for bulk reads, not twelve | 186 | 7.0 / 14 | 2.6 to 2.9 | 0 |
| The kernel reads ahead, again | 212 | 7.6 / 17 | 3.4 to 4.3 | 0.2 |
| Own windows, on another machine | 227 | 7.9 / 21 | 3.1 to 3.4 | 0.3 |
| No scan, on that machine | | 6.2 / 10 | 1.7 | 0 |

So scans double the time of a sync, in the disk's queue. The network and link threads ran 2 to 6 ms late at the p99, and
the collector's pauses, on a busy machine, were 4 to 17 ms. Two threads cost a seventh of the scan's
speed for 4 ms, and were not kept.

Own windows did no better than the kernel's on this scattered feed. They pay when a reader goes through the log in order,
as `fio` did. At `a12342d`, with a switch, one command scanned a cold stream of 0.5 GB over and over, beside 25,000 appends a
second. Each design had a new cluster and two trials of 6 s, with no time withheld:

| | Scanned, MB/s | Append p50 / p99, ms | Latency limit |
|---|---|---|---|
| The kernel reads ahead | 246; 370 | 5.0 / 35; 4.2 / 30 | missed twice |
| **Own windows** | 218; 291 | 4.5 / 17; 4.1 / 15 | held twice |

So `PartReader` and its native calls stay: they halve the appends' p99, for up to a fifth of the scan's speed.

**The 61 ms was not reproduced on a calm host,** and the run of `b5b7d79`, which misses, again had over two cores withheld. It and
the first trial were also the first cold reads on a new virtual machine, whose memory is slow at first touch, which may matter. Bulk reads
are bounded in size and number, but nothing slows them when commits slow down.

Reading a sparse shard alone cannot reach the target on this disk, which gave at most 57,000 random reads a second. That
is 130 MB/s of 2 KB entries.
