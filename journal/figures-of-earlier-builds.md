# Figures of earlier builds

[The manual](../docs/reference/performance.md) gives one build's figures. These stood there before, and have not been measured again.
Unless a section says otherwise, they are of `b6150dae` or before, and "the last release" is `48d06e0`. Those of feeds and of the TypeScript client are of early builds of level 4.
Signatures, mutual TLS and syncs were on, and no run gave a wrong answer.

## Figures

Five nodes on [one machine](#method). Rates are appends a second. Two latencies with a slash are the p50 and
p99 of appends, and a range covers all runs.

| [Three runs of 6 to 8 s](runs-of-capacity.md#one-32-core-machine), with each event read back | Measured | Runs within the latency limit | Scenario |
|---|---|---|---|
| 2,000 | 1.8 to 2.1 / 3.9 to 4.6 ms. The last release had a p99 of 2.9 to 3.4. | 3 | `flat:2000` |
| 20,000, in five kinds of mixed traffic | 3.8 to 4.6 / 6.7 to 9.7 ms, and once 111 | 14 of the 15 traces | `bench/traces` |
| 30,000 over HTTPS | 7.5 to 11 / 16 to 24 ms; 555 µs of all nodes' CPU for each | 3 | `http:30000` |
| 50,000 over HTTPS | 31,000 to 50,000 served, at a p99 of 80 ms or more | 0 | `http:50000` |
| 60,000 | 7.4 / 14 ms in the best run, a p99 of 287 in the next, and refusals in the worst; 190 to 219 µs | 1; the last release 3 | `flat`, `skewed` |
| 80,000 and 100,000 | 35,000 to 100,000 served, often with refusals | 0 | the same |
| 100,000, with files in memory | 9.3 to 13 / 16 to 27 ms; 154 to 163 µs | 2 | the same |
| 150,000, with files in memory | 87,000 to 126,000 served | 0 | `flat` |
| 100,000 without reads, with files in memory | 8.0 to 10 / 15 to 25 ms; 117 to 136 µs. The last release took 134 to 145. | 2 | `flat-appends`, `skewed-appends` |

| The last release | Measured | Runs | Scenario |
|---|---|---|---|
| 80,000 offered, straight after 60,000 and `kill` | 55,000 and 63,000 served, and the rest refused | 2 | `flat:80000` |
| 6,000 to one stream, beside 6,000 to others | 3.7 / 6.1 ms | 1 | `hot-stream` |
| A shard's longest stall when its leader is killed, at 30,000 | 239 to 244 ms, with no client error | 3 | `kill` |
| The same when it is frozen; cut off | 529; 589 ms, with no client error | 1 each | `freeze`, `cut-off` |
| One `hawser append`, with the JVM's start | 475 to 550 ms | 9 | `cli-append` |

### Separate servers

Five four-core servers and three eight-core load machines, without reads. Each system ran three times in turn, flat and skewed, in steps of 8 s.
The *floor* is a bare data path with the same hashes, signatures, TLS and syncs. [The journal](runs-of-capacity.md#five-four-core-servers) has every run.

| | Hawser | The last release | The floor, flat only | BookKeeper |
|---|---|---|---|---|
| Highest step within the latency limit in each run, in thousands a second | 30, 30, 30; flat alone 40, 40, 30 | 10, 10, 10 | 30, 40, 40, but each missed a lower step | 40, 60, 40; the first is skewed alone |
| p99 at 20,000, in ms | 15 to 17 | 22 to 43 | 12 to 19 | 7 to 13 |
| p99 at 40,000 | 22 to 29 | 44 to 240, and once refusals | 18 to 23 | 11 to 18 |
| p99 at 60,000 | 69 to 162 | Refusals | 34 to 57 | 20 to 29 |
| The most served, in thousands a second | 60 to 72 | 52 to 57 | 90, in one run | 73 to 85 |
| CPU for an append at 40,000, in µs: servers; clients | 156 to 173; 51 to 56 | 174 to 216; 52 to 60 | 94 to 99 | 132 to 163; 174 to 186 |

Faults on five machines. A time is the slowest append's, and no call failed.

| Fault | Four cores each, 15,000 a second | One core each, 2,083 with reads |
|---|---|---|
| A leader is killed | 440 ms; 274 to 1,351 in earlier builds | 245 to 436 ms, for five |
| It freezes | 712 ms; up to 1,376 in earlier builds | 537 to 700 ms, for three |
| It is cut off from its peers | 589 and 827 ms | Up to 606 ms |
| Its disk hangs | 315 to 888 ms | Up to 606 ms |
| It is stopped half of the time | Within the limit from the third second | Near the usual tail from the second or third |
| Another process takes half to two thirds of its core | | 0.3 to 3.5 s |

| Overload for 10 s | Served, a second | Refusals, p99 | Elections in the runs |
|---|---|---|---|
| 120,000 offered to four-core machines, four times | 57,000 to 67,000 | 18, 28, 95 and 684 ms | 0 and 4 |
| 25,000 to one-core machines, twice | 13,000; 13,500 | 24; 32 ms | 0 |

The journal has [these runs](stalls-and-shedding.md), and [the one-core kills and freezes](split-votes.md#on-one-core-boxes).
The four-core column is from before [contested elections](../docs/reference/health.md#elections) were settled by messages.

### Changes under load

Events are of 2 KB, and no call failed. The journal has each run of [the copies](copying-in-runs.md#on-an-idle-machine) and of
[the removals and moves](pacing-to-a-deadline.md#measured).

| What | Measured | Runs | Where |
|---|---|---|---|
| CPU to copy an entry to a node that is behind, at both ends | 34 to 47 µs, at 202 to 302 MB/s | 4 | Five idle nodes on one machine with 8 cores: `copy-cost` |
| The same to an empty node, from its start | 41 to 47 µs, at 229 to 259 MB/s | 2 | The same |
| A removal, at 6,250 appends a second with reads | 101 s, at a p99 of 90 ms against 48 when quiet | 1 | 15 one-core machines |
| Seven moves there | 72 s, at a p99 of 65 ms | 1 | The same |
| A removal and three moves, at 5,000 with reads | A usual p99 of 17 to 43 ms against 12, and over 50 for one second | 2 | Six nodes, each on one core of one machine |

### Sixty one-core machines

25,000 appends a second, each read back, from 120 connections to each node, through [the fault script](../bench/README.md#the-fault-script). This is
[one run](sixty-boxes.md#later-runs) of `e1bbbbcd`, on shared hosts. A p99 is that of the median second. **No call failed, but the stall and the removal's time miss the script's limits.**

| Step | p99 of appends, ms | Takes |
|---|---|---|
| None | 89, with a p50 of 28 | |
| A machine or a zone loses power, or a zone is cut off | 78 to 88 | |
| Every key rotates | 84 | 28 s |
| A node is removed | 132 | 122 s |
| 30 shards move | 104 | 76 s |
| The longest stall of a shard, in any step | | 1.7 s |

### Bulk reads, imports and provisioning

From `hawser bench features --millis 1000`, with three nodes, 4,096 shards and the caller on one machine with 8 cores. Reads and imports are 400 MB of 2 KB events.
A cell is one run on one machine; then three on another, which was half as fast at everything. The journal has [every feature](features.md#groups-imports-and-listings-join-the-table).

| What | Java | HTTP | Command |
|---|---|---|---|
| Scan a stream, MB/s | 892; 246 to 297 | 281; 96 to 108 | 355; 97 to 117 |
| Page through a tenant's feed, MB/s | 865; 347 to 432 | 295; 123 to 130 | 197; 105 to 121 |
| Work in a group, MB/s | 859; 414 to 554 | 292; 132 to 145 | 170; 88 to 113 |
| Import to 1,000 streams, thousands a second | 241; 94 to 110 | 69; 33 to 35 | 114; 53 to 66 |
| Import to one stream, thousands a second | 102; 41 to 50 | 73; 29 to 38 | 76; 27 to 36 |
| List 195,312 streams, s | 0.3; 1.1 to 1.3 | 0.3; 1.0 to 1.3 | 0.8; 2.0 to 2.4 |
| Create a tenant, ms | 3.1; 10 to 12 | 10; 29 to 31 | 343; 828 to 936 |

### Feeds

From [`bench/feeds/run`](../bench/README.md#feeds), with events of 400 bytes, one replica of each shard, files in memory, and the load on the nodes' cores. The journal has each run, for
[narrow](narrow-feeds.md) and for [wide](wide-feeds.md) feeds.

| What | Cores | Result |
|---|---|---|
| 10,000 followers of streams on one node, at 1,000 appends a second | 3 | Delivery has a p99 of 6.5 ms, and an append costs 1.1 times what it does with ten followers. One run. |
| One follower of all tenants on 4,096 shards, at 250,000 events a second in appends of ten | 8 | Delivery has a median of 5.7 ms and a p99 of 18 ms, in the worse of two runs with nothing else on those cores. |
| A group of 32 workers under that load | 8 | Delivery has a p99 of 325 ms, and a save takes 2.5 KB. One run. |
| One hour of a tenant's year, in a shard of a million entries | 3 | At most 66 ms on the node, and 159 ms from an archive in a folder. Three reads. |

### The TypeScript client

One Node.js 20 process and three nodes shared four cores of a busy machine, with a tenant on eight shards. These are events a second in one run of
`node typescript/bench/speed.js PROFILE TENANT 4`.

| What | 99 bytes | 2 KB |
|---|---|---|
| One event in each append, from 256 callers to one stream | 23,000 | 11,800 |
| 100 events in each append, to 16 streams | 100,000 | 31,000 |
| Following a backlog | 103,000 | 29,000 |
| One worker of a group | 73,000 | 25,000 |
| Appending by 100 and following, in the same process | 62,000 | 19,500 |

Single appends to many streams share batches. On eight cores with files in memory, 256 callers with a stream each made 27,200 appends of 100 bytes a second, in the slowest of three runs.

On the four cores, under a light load, each node in turn was frozen with `SIGSTOP` for 9 s. The slowest token read took 0.34 s, and the slowest
append 0.53 s. No event reached a follower or a worker more than 0.46 s after its append was called.

### With an archive

These figures are of an early build of level 4, on one machine with a mock of S3. The journal has the method, for [reads](volumes-by-tenant.md#reads) and for [the cost](volumes-by-tenant.md#what-it-costs).

| What | Result | Runs |
|---|---|---|
| Five nodes on one core each, at 15,000 appends a second without reads | 261 µs of CPU for an append against 163 without an archive, and a p99 of 34 ms against 15. Archiving keeps up, which it does not at 20,000. | 1 |
| A trimmed stream that has a thousandth of its shard, from a store that takes 30 ms | 1,600 to 4,100 events a second for streams of 1,000 events, and 400 to 1,500 for streams of 100. Under 2 bytes are fetched for each. | 8 of each |
| The feed of all tenants, from that store, through the command | 60 MB/s | 2 |

The next are of earlier builds, on SeaweedFS. The journal has each run and its machines, for [the cost](the-cost-of-archiving.md) and for [the rest](an-hour-with-an-archive.md).

| What | Result | Runs |
|---|---|---|
| Five one-core machines at 417 appends a second each, with reads | From 6% less to 17% more CPU than without, and a p99 of 56 to 68 ms against 28 to 43 | 3 |
| The same at 800 each | 21 to 33% more CPU, and a p99 of 116 to 124 ms against 52 to 71. At a p99 of 100 ms they carry **about half** of what they do without. | 2 |
| An hour on 15 of them at 417 each, with 8 GiB disks and faults | No call failed. The p99 was 104 ms, and no data folder passed 5.9 GiB. The archive verified. The feed read half of it back, rightly, and was then stopped. | 1 |
| An emptied node, with 3.7 GiB archived | Ready in 2 s, as with none | 3 |
| A trimmed stream or feed, in order | 112 to 180 MB/s | 6 |
| A restore of 3.7 GiB in two shards | 51 s, or 7 s with `--quick` | 1 |

## Limits

- **The rates are for runs of 6 to 8 s, and on disk 60,000 is mostly past the latency limit.** The virtual disk slows under sustained
  writes, from 1,434 MB/s to as little as 385, which is 29,000 appends a second.
- **[Separate small machines](#separate-servers) do less, and BookKeeper does better on them.** The slowest machine that leads sets the tail.
- **Overload is told from a burst only after two seconds,** and what came in those waits for several.
- **A second fault while a member catches up** can stall shards for seconds: up to 7.9 on four-core machines.
- **Some events break the latency limit:** a failover; a node or disk that turns slow, until it has handed over its shards; a
  node that restarts or catches up; a removal; and the end of an overload.
- **A tenant that presses past [its share](../docs/reference/limits.md#pools) slows its neighbours,** to [a p99 of 158 ms](stalls-and-shedding.md#one-tenant-at-each-limit), most with feeds over HTTPS and event streams.
- **HTTPS serves less than the Java client:** five eight-core machines took [35,000 a second](client-paths.md#what-failed), at a p99 of 68 to 340 ms.
- **With few partitions, Kafka without syncs is faster.** [It held](runs-on-one-machine.md#beside-kafka-and-nats) 100,000 a second with 64, and 5,000 with 4,096.
- **Bulk reads are bound by the number of events** when those are small, and are slower over HTTPS and in the command than in Java.
- **One-core machines have a long tail.** [Sizing](../docs/operating/sizing.md) says what holds it.
- **Measured only on 0.1.0:** [a spent disk, hostile traffic and a node with much data](runs-on-one-machine.md), and [600 machines](runs-at-scale.md).
- **Not measured:** an hour under load that passes, an index that is larger than the page cache, and more than 600 machines.

## Method

Five node processes and the load generator share one virtual machine: 32 AMD EPYC cores, 125 GB of memory, one virtual
disk, JDK 25. Other virtual machines share its host, and tails vary with them.

| Term | Means |
|---|---|
| [Standard load](../docs/internals/bench.md) | 2 KB events from 40,000 tenants on 4,096 shards of five replicas, each read back once with its token. |
| Latency limit | A p99 of 25 ms in every 5 s window and a p99.9 of 100 ms, for appends and reads. A refusal is a miss. |
| Capacity | The highest rate within that limit, for the worse of flat and skewed tenants. |

Touch 40 GB of a virtual machine's memory first, since the first touch is slow. Then run [the scenarios](../bench/README.md).
Their order matters, because they share a cluster and the disk slows.

```text
export CAPACITY=60000 MEASURE=10 WARMUP=2 SETUP=6 DISK_GB=40
bench/run flat:60000 kill skewed:60000 flat:80000 cut-off freeze
bench/run flat:60000 kill skewed:60000 flat:2000 http:30000 hot-stream
bench/run flat:60000 kill skewed:60000 flat:80000 cli-append overload
```

Those gave the last release's table, and the journal has [every line that they printed](runs-on-one-machine.md#with-blocks-beside-010).
The first table's steps ran back to back in a few load processes. For files in memory, set `TMPDIR=/dev/shm`. To see where the time goes on
yours, [profile it](../CONTRIBUTING.md#measure).

## One replica set on one-core machines

Five nodes with 35 shards and skewed tenants, in runs of 25 to 50 s after a minute of load. [The journal](small-nodes.md#against-the-targets) has each run, beside the last release.

| Appends a second | Append p50 / p99, ms | Cores |
|---|---|---|
| 2,083, each read back, from 120 connections to each node | 21 to 30 / 48 to 81 | 33 to 43% idle |
| 8,000 without reads, from 4 connections | 36 to 38 / 75 to 83 | about 30% idle |
| 10,000 of those | 34 to 41 / 69 to 301 | |
| 2,083 with reads, on five cores of one machine | 8 / about 15 | 1 ms for each append, over all five |

On those five cores, the p99 is back within 25 ms 8 to 10 s after a node restarts.
