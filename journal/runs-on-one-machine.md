# Runs on one machine

Every run behind release 0.1.0's figures, with its commit and its verdict against the targets that the design set. The manual
has [the current figures](../docs/reference/performance.md). Two sections are from after that release:
[the runs behind those figures](#with-blocks-beside-010), and [a tenant past its limits](#one-tenant-past-its-limits).

Five node processes and the load generator share one virtual machine: 32 AMD EPYC cores, 125 GB of memory, one virtual
disk, JDK 25. Signatures, mutual TLS and syncs are on. For many machines, see [scale](runs-at-scale.md).

The [standard load](../docs/internals/bench.md) is 2 KB events from 40,000 tenants on 4,096 shards of five replicas, each read back once.
The **latency limit** is a p99 of 25 ms in every 5 s window and a p99.9 of 100 ms, for appends and reads; a refusal is a
miss. **Capacity** is the highest rate within it, for the worse of flat and skewed tenants.

## With blocks, beside 0.1.0

`91862580` and release 0.1.0 (`b07053b`) ran in turn, three times, on one machine that had touched 40 GB of its memory. Each ran
its own `bench/run`, with `CAPACITY=60000 MEASURE=10 WARMUP=2 SETUP=6 DISK_GB=40` and the scenarios in the order shown. All six
exited with 0, so no answer was wrong. These are all of [their lines](../bench/README.md#a-line), and no run was discarded.

```text
b07053b, run 1
flat:60000 MISS 59883/s append 9.4/23/26/45 read 1.2/7/8/17 stall 63 elections 0 cpu 279
kill:30000 MISS 30062/s append 6.5/38/49/147 read 0.8/8.6/12/17 stall 211 elections 820 cpu 274

91862580, run 1
flat:60000 ok 59927/s append 7.6/17/20/36 read 0.7/3.7/4.1/8.1 stall 55 elections 0 cpu 209 client-cpu 34
kill:30000 MISS 30076/s append 5.7/46/60/169 read 0.5/13/21/29 stall 242 elections 820 cpu 230 client-cpu 40
skewed:60000 ok 60012/s append 7.9/16/18/25 read 0.7/3.4/3.7/7 stall 45 elections 0 cpu 213 client-cpu 32
flat:80000 MISS 55495/s append 104/10000/10000/10000 read 1.5/15/24/39 stall 451 elections 0 cpu 205 client-cpu 44 refused overloaded=241998
cut-off:30000 MISS 30043/s append 5.8/118/336/528 read 0.6/42/48/56 stall 589 elections 820 cpu 278 client-cpu 38
freeze:30000 MISS 29933/s append 6.1/60/243/442 read 0.7/18/23/38 stall 529 elections 1122 cpu 291 client-cpu 40

b07053b, run 2
flat:60000 MISS 60087/s append 8/23/35/62 read 1/6.6/8.1/19 stall 74 elections 0 cpu 265
kill:30000 MISS 30089/s append 5.8/46/62/188 read 0.7/6.9/11/16 stall 246 elections 820 cpu 267

91862580, run 2
flat:60000 MISS 59982/s append 7.9/22/33/57 read 0.8/5.2/6.1/13 stall 73 elections 0 cpu 215 client-cpu 34
kill:30000 MISS 29951/s append 6/51/67/187 read 0.6/12/19/26 stall 244 elections 820 cpu 238 client-cpu 41
skewed:60000 ok 59922/s append 7.7/16/18/27 read 0.7/3.4/3.8/7.4 stall 40 elections 0 cpu 213 client-cpu 32
flat:2000 ok 1997/s append 1.7/3.5/3.6/5.8 read 0.2/0.9/0.9/3.3 stall 9 elections 0 cpu 2869 client-cpu 230
http:30000 ok 30001/s append 8.2/18/20/27 read 0.7/6.5/7.7/14 stall 43 elections 0 cpu 603 client-cpu 157
hot-stream:6000 ok 5981/s append 3.7/6.1/6.1/9.2 read 0.3/1.2/1.4/3.6 stall 7 elections 0 cpu 1188 client-cpu 117
hot-stream/neighbours:6000 ok 5982/s append 3.6/6.1/6.6/9.5 read 0.3/1.2/1.3/3.2 stall 12 elections 0 cpu 1188 client-cpu 134

b07053b, run 3
flat:60000 ok 59967/s append 8.4/19/24/38 read 1.1/6.7/6.7/13 stall 59 elections 0 cpu 270
kill:30000 MISS 30020/s append 5.9/38/50/144 read 0.6/7.6/11/18 stall 203 elections 820 cpu 261

91862580, run 3
flat:60000 MISS 60017/s append 7.7/21/27/46 read 0.8/3.7/4/9 stall 61 elections 0 cpu 210 client-cpu 34
kill:30000 MISS 29955/s append 5.7/47/62/169 read 0.6/13/20/27 stall 239 elections 820 cpu 241 client-cpu 39
skewed:60000 ok 60026/s append 7.9/16/17/25 read 0.7/3.5/3.9/7.3 stall 50 elections 0 cpu 211 client-cpu 32
flat:80000 MISS 63455/s append 60/10000/10000/10000 read 1.1/11/15/25 stall 411 elections 0 cpu 187 client-cpu 40 refused overloaded=159807
cli-append least/median/most ms 475/503/550
overload:120000 served 95189/s with p99 342 refused 252029 in p50/p99 1/11 unknown 0 elections 0 lag 19 NOT normal at the end p99 by second since 99,65,60,38,66,59,30,31,60,66
```

- **CPU fell by 22%** at 60,000 a second, from a median of 270 µs to 210, and the reads' p99 from 6.7 ms to 3.7.
- **No higher capacity was shown.** Each build held the limit in one flat run of three. `flat` came first, after a lighter warm-up than
  [the one below](#capacity), which may be why `skewed` did better. Nothing between 60,000 and 80,000 was tried.
- **80,000 was not served,** though a new cluster served 95,000 in `overload`. Both runs came straight after three other loads, so we
  suspect the disk. We did not measure it.
- **A kill is no quicker, and perhaps slower:** stalls of 239 to 244 ms against 203 to 246, and a reads' p99 of 12 to 13 ms against 6.9 to 8.6.
- **`hawser append` took a median of 503 ms,** where 0.1.0 had taken 417. That was on another machine, and just after `flat:80000` here,
  so it does not show a regression, nor rule one out.

## Capacity

```text
hawser cluster up --dir D --shards 4096
hawser bench --profile D/admin.profile --skew Z --rate 40000 --bytes 200 --warmup 12 --seconds 1    # warms the JVMs
hawser bench --profile D/admin.profile --skew Z --rate R --warmup 3 --seconds 10
```

Each build was run in turn with `first-working` (commit `aec3e77`), three times, with a new cluster for each cell and a token read
of each event. `bd015e1` was the last code measured; `9ae16c4` differs from it only in moves and in nodes without shards. The machine had touched 40 GB of its memory beforehand, since a virtual machine's first touch is slow. A cell
is the appends' p50 / p99 in ms, and is **bold** if the run held the limit. No run had a wrong answer or an election.

| Build | Load | Run 1 | Run 2 | Run 3 | CPU µs an append, all nodes |
|---|---|---|---|---|---|
| `bd015e1` | 60,000/s flat | 8.5 / 24, but 26 in one window | **7.9 / 18** | **8.1 / 17** | 266 to 268 |
| | 60,000/s skewed | **7.7 / 18** | **8.1 / 18** | **8.0 / 18** | 259 to 265 |
| `first-working` | 60,000/s flat | 83 / 303 | 45 / 168 | 59 / 208 | 239 to 247 |
| `9ae16c4` | 60,000/s flat | **8.0 / 17** | **8.2 / 18** | **8.1 / 18** | 267 to 276 |
| | 60,000/s skewed | **8.8 / 19** | **7.9 / 18** | **7.7 / 17** | 261 to 275 |
| | 70,000/s flat, all served | 12 / 34 | 9.9 / 36 | 10 / 41 | 269 to 276 |
| | 70,000/s skewed, all served | 11 / 38 | 10 / 46 | 11 / 34 | 266 to 271 |
| `first-working` | 60,000/s flat | 104 / 399 | 70 / 167 | 49 / 134 | 237 to 250 |

So capacity is **60,000 appends a second in short runs**, with little to spare. The target of 100,000 is **missed**.
`first-working` spends less CPU there, with its work queued in long batches.

**The disk does not keep its speed.** `bench/disk` measures 1,434 MB/s with writes of 256 KB, which is 107,000 appends a
second, so the target of 70% of the disk is **missed**. Kept up, such writes fall as low as 385 MB/s, or 29,000 appends a
second. No run of [two minutes](#much-data) on that disk, at 21,000 a second or more, has held the limit throughout.

## Method of the other figures

Each is **one run** of 10 s on a young cluster, with flat tenants unless it says otherwise. Other virtual machines
shared the host, and tails vary with them. No run had a wrong answer. [bench/](../bench/README.md) has the scripts:

```text
CAPACITY=50000 MEASURE=10 WARMUP=2 DISK_GB=24 bench/run SCENARIO[:RATE]...
```

Rows marked ‡ are from commit `9ae16c4` and those marked † from `5688e7a`, with `CAPACITY=60000` and `DISK_GB` of 9 or less. Others are from `f30c1f5`, unless
they name another. So "half of capacity" is 30,000/s or 25,000/s, not half of the target. Latencies are of appends, in ms.

## Throughput

| Scenario | Offered | Acknowledged | p50 / p99 | CPU µs an append | Limit |
|---|---|---|---|---|---|
| `flat:2000` ‡ | 2,000 | 2,015 | 1.7 / 5.3 | 3,198 | held; the target of 1 / 3 is **missed** |
| `flat-appends` † | 20,000 | 20,095 | 5.1 / 11 | 386 | held |
| | 80,000 | 79,954 | 9.5 / 35 | 186 | missed |
| | 100,000 | 90,173 | 29 / refused | 188 | missed |
| `skewed-appends` † | 20,000 | 19,964 | 5.1 / 10 | 378 | held |
| | 60,000 ‡ | 60,051 | 8.9 / 20 | 213 | held |
| | 70,000 | 69,998 | 11 / 30 | 215 | missed |
| | 80,000 | 79,751 | 9.6 / 33 | 184 | missed |

The target of 55 µs an append is **missed**. The journal [accounts for the time](where-the-cpu-goes.md), and
lists [what was tried](cache-misses.md).

## Beside Kafka and NATS

![p99 latency against throughput, for Hawser, Kafka and NATS](latency.svg)

Appends only, on the same kind of machine: five servers, five replicas, mutual TLS, 2 KB values, Poisson arrivals, skewed
tenants. Neither peer signs anything. "No sync" acknowledges from memory.

| System | Shards | Sync | Highest rate with p99 within 25 ms | p50 / p99 | CPU µs an append | Next rate tried (p99) |
|---|---|---|---|---|---|---|
| **Hawser** ‡ | 4,096 | yes | 60,000 | 8.9 / 20 | 213 | 70,000 † (30) |
| Kafka 4.4.0 | 4,096 | no | 5,000 | 3.9 / 21 | 2,470 | 10,000 (43) |
| Kafka | 64 | yes | 600 | 7.0 / 12.5 | 4,708 | 2,000 (61) |
| Kafka | 64 | no | **100,000** | 5.6 / 14.6 | 201 | none |
| Kafka | 10 | no | **100,000** | 5.1 / 18.9 | 85 | none |
| NATS JetStream 2.10 | 64 | no | 20,000 | 1.6 / 13.6 | 1,082 | 30,000 (29) |

| Target | Result |
|---|---|
| 20 times the best peer at 4,096 shards, even with its syncs off | **Missed**: 12 times Kafka. NATS was not run at that size. |
| Twice the best peer at any shard count, sync on or off | **Missed**: with few partitions and no sync, Kafka held the limit at 100,000/s, and Hawser did not. |

Those are the peers' best runs, from a driver that is not in this repository; [the journal](peers.md) has
every step. `bench/kafka` applies the same load and settings. One run of each line, in steps of 10 s, gave:

| Command | Rate: p50 / p99 (CPU µs an append), **bold** if within the limit |
|---|---|
| `bench/kafka 5000 10000` ‡ | 5,000: 3.6 / 25 (2,566); 10,000: 7.3 / 58 (2,337) |
| `SHARDS=64 bench/kafka --flush 600 2000` | **600: 8.5 / 19** (7,513); 2,000: 25 / 81 (4,656) |
| `SHARDS=64 bench/kafka 50000 100000` ‡ | **50,000: 5.5 / 13** (404); 100,000: 9.3 / 116 (198) |

These were run with `MEASURE=10 WARMUP=2`. The targets are judged against the better figures above.

## Faults and overload

At half of capacity unless stated.

| Scenario | Target | Measured | |
|---|---|---|---|
| `kill` ‡ | Stall of 300 ms | 267 ms, no client error | met |
| A kill 30 or 45 s into `hawser bench --rate 30000 --seconds 60` (`94c8bdf`) | None refused | None in two runs; stalls of 450 and 215 ms | met |
| `kill-on-slow-disks:30000` (`94c8bdf`), with `SKEW=1 MEASURE=8` | None refused | None in one run; stall 536 ms. [The journal](overload.md#refusals-in-a-failover) has the cause of earlier refusals. | met |
| `freeze` ‡, for 5 s | Stall of 1 s | 780 ms, no client error. Straight after `overload`: 724 ms at `e6f81a0`, and 1,109 at `9c20780`, when the load generator paused for 192 ms. | met in the last two runs |
| `cut-off` ‡, from its peers only | Stall of 1 s | 863 ms, no client error | met |
| `hung-disk` ‡ | Stall of 1 s | 197 ms, no client error | met |
| `slow-node` (`9c20780`): stopped for 50 ms in every 100 | Within the limit | The p99 of each second: 67, 334, 299, 28, and then 11 to 13. The load generator paused for 269 ms in that run, and for 188 ms in the next 10 s, which therefore missed too. | **missed** for the first 4 s |
| `slow-follower` †: the same, leading nothing | Within the limit | 6.1 / 17, and 23 in the worst window; reads 0.7 / 6.9. [Three earlier runs](slow-nodes.md#a-slow-follower) missed. | met in the last run |
| `slow-disk` ‡: 100 ms more for each sync; three runs | Within the limit | Once it has handed over its shards, a p99 of 14, 15 and 15 | met |
| | | In the first 10 s, a worst window of 27, 55 and 24; stalls of 78, 106 and 144 ms; 0, 0 and 18 refused. [The journal](slow-disk.md) has the designs. | **missed** in two runs of three |
| `slow-follower-disk` (`7b28b84`) | Within the limit | 6.9 / 16; the p99.9 of reads is 8.6 | met |
| `forgeries`: a member's keys send made-up entries to a saturated cluster | None accepted, no election, under 10% of capacity lost | None; none; 0.3% to 7.1% in [three runs of three kinds](#hostile-traffic) | met |
| `garbage`: strangers connect to the peer ports, likewise | The same | None; none; up to 9.8% in three runs of two kinds | met, once narrowly |
| `catching-up` (`b5b7d79`): an empty node copies 1.7 GB, and takes back its shards | Within the limit | 8.4 / 21, but 27 in the worst window; none refused; ready after 15 s; stall 306 ms | **missed** |
| `cold-scans` †, at 315 MB/s | Within the limit | 7.3 / 22, and 23 in the worst window. At `b5b7d79`, while the host withheld over two cores: 10 / 41. [The journal](bulk-reads.md#what-it-costs-the-appends) has more runs. | met in the last run |
| `overload` ‡: 120,000/s for 10 s; four runs | 80% of capacity served; no election | 83,422 to 87,371/s, at a p99 of 194 to 259 ms; none | met |
| | Refusals in 100 ms | A p99 of 18 to 42 ms | met |
| | Normal 5 s later | After 9 s in one run, and not within 10 s in three, [as the disk slows](overload.md#afterwards). With `TMPDIR=/dev/shm` (`bd015e1`): after 1 s, twice. | **missed** on this disk |
| `slow-signatures` ‡: 120,000/s for 10 s, with checks ten times slower | No leader changes; quick refusals; normal 5 s later | None; 91,884/s served; refusals at a p99 of 64 ms. After 1 s the p99 was 10 to 15 ms, but 64 in the seventh second. With `TMPDIR=/dev/shm` (`bd015e1`): normal at once. | met, bar that one second |
| `cold-node`: killed and started again | | The p99 of each second: 182, 12, 15, 145, 103, 31, and then 9 or 10 | |
| `after-idleness`: 15 s of nothing, then the load at once | | The p99 of each second: 14, 8, 14, 8, 31 | |

### Hostile traffic

```text
TMPDIR=/dev/shm CAPACITY=80000 MEASURE=21 WARMUP=2 bench/run garbage forgeries
```

Commit `a76610b`, with data in memory so that the disk hides no CPU. The standard load offers 160,000 appends a second, of which
74,000 to 92,000 are served on 26 cores. The attacker has the other six, and sends for 3 s in every 6. A cell is the share of
served appends lost, and the attack's rate in thousands a second. Every frame and connection sent was counted as refused or dropped.

| Traffic, 2 KB each | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Badly signed entries | 0.3% at 64 | 2.2% at 69 | 1.9% at 100 |
| Well-signed entries from a node that does not lead | 2.7% at 65 | 3.1% at 98 | 7.1% at 103 |
| Frames that do not decode | 4.8% at 66 | 6.6% at 103 | 6.0% at 106 |
| Connections with noise | 0.2% at 74 | -1.5% at 80 | 4.2% at 76 |
| Connections with a false TLS handshake | 6.5% at 74 | 9.8% at 96 | 0.9% at 80 |

Runs differ by several points, so another could pass 10%. Run 1 attacked at the warm-up's median rate; the script now uses the
best second so far. On loopback, the kernel's work of receiving a packet falls on the sender's cores, and that of receiving the
answer on the node's. [The journal](hostile-traffic.md) has the profiles, and what is not bounded.

## One tenant past its limits

`bench/press/run`, one run of 4 s for each scenario, on a 32-core AMD EPYC machine. Six nodes have 512 MiB heaps. One tenant presses node 1
at ten times [its share](../docs/reference/limits.md#pools), and retries after 100 ms. A neighbour makes 600 appends and reads a second at that node, and
uses each other pool three times a second. No node crashed. Eight scenarios that open thousands of connections were run again at `3b0796c`, after the node
had learnt to accept 256 in a round, and then none of the neighbour's calls failed. The table is of the earlier run (`f8273b1`), in which up to 24 did.
The later run's p99s supersede it, and all **miss**: HTTPS connections 41, monitoring 42, stream feeds 57, appends 64, the feed of all
tenants 237, pages 294, forwarded pages 474; and unread replies on the client port 274.

| The tenant presses with | The neighbour's p99 in ms, the worse of appends and reads | Limit of 25 |
|---|---|---|
| Nothing | 8 | met |
| Client port: appends, large appends, locating, routes, lists, half-sent frames | 9 to 19 | met |
| HTTPS: half-sent bodies, unread pages and streams, positions, monitoring, status, long heads, a wrong key | 3 to 17 | met |
| Receipts, waiting feeds, connections, large receipts; HTTPS appends, large appends and receipts | 26 to 44 | **missed** |
| Unread replies, small reads, large reads, exports; HTTPS stream feeds | 51 to 64 | **missed** |
| HTTPS pages, forwarded pages, tenant feeds and the feed of all tenants | 148 to 209 | **missed** |
| Feeds, pages, and event streams that catch up | 287 to 663 | **missed** |

Where large pages are read, the collector takes [up to a third of the time](shared-pools.md). [Later runs](client-paths.md#the-press-again) supersede nine of these scenarios.

## Other loads

| Scenario | Rate | p50 / p99 | Target | |
|---|---|---|---|---|
| `hot-stream` † | 10,000 | 5.0 / 11; neighbours 4.9 / 10 | 10,000/s, neighbours within the limit | met |
| `wide-tenant` † | 60,000 | 7.6 / 18 | The whole capacity | met |
| `flooding-tenant` (`7b28b84`), 16 KB events | 12,500, of which 9% refused | Neighbours 8.0 / 19, and none refused | Neighbours within the limit | met; [how](fair-queue.md) |
| `small-events`, 200 B | 70,000, all served | 9.5 / 90 | No collapse | met |
| `large-events`, 256 KB | 195 | 4.8 / 10 | No collapse | met |
| `conditional` | 25,000 | 5.5 / 17 | No collapse | met |
| `retries`, half of all appends | 25,000 | 3.5 / 7.9 | No collapse | met |
| `fresh-reads` | 25,000 | 6.3 / 10; reads 4.1 / 6.8 | No collapse | met |
| `http` ‡ | 20,000 | 6.8 / 15; reads 0.7 / 8.0; 822 µs an append | A third of capacity | met |
| | 33,333 †, all served | 19 / 67; 551 µs an append | A third of the target of 100,000 | **missed**; [why](features.md#http-under-load) |

Times below include the start of the command's JVM. `bulk` is from `b1e389a`; it and `shard-copy` ran with `CAPACITY=80000`. They
move 0.8 GB or more, from outside the page cache; [shorter reads are slower](bulk-reads.md).

| Scenario | Measured | Target | |
|---|---|---|---|
| `bulk`: scan, export | 323 and 312 MB/s | 200 MB/s | met |
| `bulk`: feed of 64 shards | 209 MB/s | 200 MB/s | met |
| `idle-catch-up` (`45c278b`): an empty node copies 3.1 GB | 253 MB/s | 200 MB/s | met |
| `shard-copy` (`45c278b`): the whole move of a shard of 0.8 GB | 189 MB/s; [a third of the time is fixed](bulk-reads.md#one-long-shard) | 200 MB/s | **missed** |
| `bulk`: verify a data folder | 333 MB/s | 200 MB/s | met |
| `bulk`: verify an export, just written | 422 MB/s | 200 MB/s | met |
| `cli-append` ‡, through `./hawser` | Median of nine 417 ms; 369 to 488 | 500 ms | met |

## Much data

`growing-streams:100000` at `b5b7d79`, with `MEASURE=8`, fills a cluster with small events, nearly each in a stream of its
own, and offers the standard load at 25,000/s twice. Both runs held the limit, so the target of flat latency is met.

| Entries | Appends, p50 / p99 | Reads | CPU µs an append |
|---|---|---|---|
| 1.2 million | 5.7 / 9.3 | 0.6 / 2.3 | 381 |
| 10.7 million | 5.7 / 11 | 0.7 / 2.8 | 366 |

`many-streams:45000` at `bd9d685` does the like with 512-byte events, and restarts a node.

| Entries | Data on a node | Heap after a collection | Restart, cold cache: first read / ready |
|---|---|---|---|
| 1.1 million | 1.3 GB | 149 MiB | 4.3 / 4.5 s |
| 5.7 million | | 146 MiB | |
| 10.6 million | 10.8 GB | 144 MiB | 3.9 / 4.1 s |

`RESTART_GB=2 bench/run restart` † gave 3.3 / 4.5 s. So the targets of a flat heap, and of a restart in 5 s that is no slower with ten times the entries, are met.

**Thirty minutes** at 750/s (`b7ddcde`, `-Xmx256m`, `memory = 64MiB`) left 5.4 GiB on each node. Builds and other loads
shared that machine. The live heap stayed between 66 and 67 MB, and the process's own memory at 414 MB from the fifth
minute on. The p50 was 1.9 to 2.4 ms in each five minutes, and the p99 17 ms overall but 114 in the worst window. Nothing
was refused or wrong. The page cache was not limited, so the index stayed in it.

**Two minutes.** `sustained` has `fio` write for 28 s to spend the disk's burst, and starts the standard load at once.
By `iostat`, an append then writes 13.4 KB, index files included.

| Commit | `fio`, last 10 s | Rate | Written | p50 / p99 | Worst second's p99: first 20 s; last 100 s |
|---|---|---|---|---|---|
| `61272da` | 597 MB/s | 21,124/s | 283 MB/s | 5.5 / 44 | 101; 23 |
| `b5b7d79` | 1,013 MB/s | 23,000/s | 308 MB/s | 5.9 / 49 | 104; 19 |
| `61272da` | 385 MB/s | 26,405/s | 353 MB/s | 6.5 / 136, and 0.05% refused | 220; 244. The load generator itself paused for up to 191 ms. |

No run held the limit for all of the two minutes, so the target of 70% of the disk is **missed**. The first two held it
for their last 100 s, at 74% and 80% of the lowest rate that `fio` measured. In their first 20 s, the disk was still
slow from `fio`'s writes. It has [no steady rate](store-off-the-loop.md#long-runs).

## Each feature through each interface

`hawser bench features --millis 600` on a new, idle cluster of five nodes and 4,096 shards, at commit `5688e7a`. Small
figures are medians, and each large one is a single run of 2 KB events from the page cache. The command's include the start
of its JVM. An empty cell is a feature that the interface does not have. [Benchmarking](../docs/internals/bench.md#each-feature) has the method.

| Feature | Size | Java | HTTP | Command |
|---|---|---|---|---|
| Append | 200 B | 2.1 ms | 3.3 ms | 479 ms |
| | 1 MiB | 11 ms | 20 ms | 476 ms |
| Conditional append | 200 B | 1.9 ms | 3.0 ms | 458 ms |
| | 1 MiB | 10 ms | 19 ms | 495 ms |
| Read, with a token | 200 B | 0.4 ms | 0.4 ms | 535 ms |
| | 1 MiB | 3.6 ms | 8.9 ms | 656 ms |
| Scan | 10 events | 1.6 ms | 4.3 ms | 540 ms |
| | 400 MB | 319 MB/s | **116 MB/s** | 215 MB/s |
| Stream feed, in pages | 10 events | 1.2 ms | 1.4 ms | 583 ms |
| | 400 MB | 435 MB/s | 213 MB/s | 202 MB/s |
| Tenant feed, in pages | 10 events | 1.1 ms | 1.1 ms | 520 ms |
| | 400 MB on 64 shards | 381 MB/s | **187 MB/s** | **183 MB/s** |
| All-tenant feed, in pages | 10 events | 36 ms | 29 ms | 660 ms |
| | 800 MB | 321 MB/s | **177 MB/s** | **178 MB/s** |
| Following a tenant | from append to delivery | 2.6 ms | 2.4 ms | 4.6 ms |
| | 400 MB on 64 shards | 464 MB/s | 271 MB/s | **192 MB/s** |
| Named position: load, read one, save | 1 shard | 5.5 ms | 6.1 ms | 594 ms |
| | 4,096 shards | 7.1 ms | 8.0 ms | 636 ms |
| Receipt | 200 B | 17 ms | 8.8 ms | 525 ms |
| | 1 MiB | 25 ms | 20 ms | 688 ms |
| Verify a receipt | 200 B | | | 646 ms |
| | 1 MiB | | | 617 ms |
| Export, synced to disk | 10 events | | | 705 ms |
| | 400 MB on 64 shards | | | **170 MB/s** |
| Verify an export | 10 events | | | 581 ms |
| | 400 MB | | | 204 MB/s |
| Status | 5 nodes, 4,096 shards | | 561 ms | 1,130 ms |

Rates in bold **miss** the target of 200 MB/s. The scan over HTTP is the first long reply that both the node's JVM and the
caller's see, and a command spends half a second of its two starting. [The journal](reading-ahead.md) has the
profiles, and a run in which the command's short uses were a fifth quicker.

With other sizes of event, in MB/s, from `bench features --only MB --millis 0 --bytes N` at the same commit:

| | 256 KB, 400 MB in all: Java / HTTP / command | 200 B, 50 MB in all |
|---|---|---|
| Scan | 503 / 102 / 214 | 104 / 26 / 35 |
| Stream feed | 759 / 297 / 216 | 108 / 42 / 33 |
| Tenant feed | 586 / 274 / 223 | 42 / 29 / 20 |
| All-tenant feed, twice the data | 455 / 248 / 239 | 34 / 27 / 24 |
| Following | 788 / 324 / 251 | 94 / 57 / 31 |
| Export; verify it | 136; 377 | 30; 35 |

Small events are bound by their number, at 100,000 to 540,000 a second, and **miss** the target everywhere.

## Changes under load

15 processes, at 12,000/s where marked † or of `bd015e1`. The other rows are of commit `62636d9` at 10,000/s, on a host that was short of
CPU. No client saw an error. Refusals are timed from the sending of the order, which is before its commit, to the last node.

| Scenario | Target | Measured | |
|---|---|---|---|
| `rotate-keys` † | 30 s, no election | 6.0 s, no election; 5.7 / 24; stall 95 ms | met |
| `move-shards`, 300 (`bd015e1`, three runs) | Stall of 250 ms | 10.2 to 10.4 s; stalls of 174, 103 and 124 ms | met |
| | p99 of 50 ms | 48, 40 and 46; in the worst windows, 58, 47 and 56 | met over each run, but not in every window |
| `revoke-credential` | Refused everywhere in 1 s | 45 ms | met |
| `remove-node` | Refused everywhere in 1 s | Applied by every node after 737 ms; 8.1 / 283; stall 643 ms | met |

## Not measured

- Latency with an index that is larger than the page cache.
