# Runs at scale

Every run of release 0.1.0 and its forerunners on many machines, with its commit and its verdict. The manual has the
[sizing rules](../docs/operating/sizing.md) that follow from them, and [another entry](scale.md) has how they came about.

The aim is 600 nodes on one-core boxes carrying 250,000 appends a second within the [latency limit](../docs/internals/bench.md#the-report).
**The rate is nearly carried, but far outside the limit.**

| Target | Measured | |
|---|---|---|
| 250,000/s on 600 boxes, within the limit | 98.6% acknowledged, faults included, at a median of 24 ms. The limit held only at 150/s a box, on 15 boxes. | **missed** |
| 500,000/s for 60 s | [Not offered in full](#600-boxes) to 600 boxes. On 480, commit `7a5cbd9` acknowledged 95.7%, without reads. | **missed** |
| Faults at that load: a stall of 1 s | No promise broken, but a stall of 12 s, and refusals | **missed** |
| Rotate every key in 30 s, with no client error | 24.5 s, with refusals | **missed** in part |
| A removal known everywhere in 1 s | 4.8 s | **missed** |
| 250,000/s on 60 cores | 164,736/s, with refusals | **missed** |
| 15 to 60 boxes, 90% of linear | 99.9% at 833/s a box; 86% when overloaded | **missed** at the top |
| 1,000 boxes | Not run. 1,000 nodes on 125 boxes, and 2,000 on one machine, form and serve. | |
| A directory change at 2,000 nodes in 2 s | 2.0 to 3.5 s, packed on 8 cores | **missed** |
| 300 processes on one machine, p99 100 ms | [Up in 27 s, 89 MiB each, nothing refused](#many-nodes-on-one-machine), but a p99 of 836 ms | **missed** |
| 600 processes on one machine | They form, serve 3,000/s, and idle on 3.2 cores | met |

## Hardware and method

| | |
|---|---|
| Box | A virtual machine with 1 AMD EPYC core, 4 GiB and an 8 GiB data disk. |
| Network | Tunnels that run on the box's own core, with a round trip of 1 to 2 ms or more. With the disk's driver, they take more CPU than the node does. |
| Noise | Boxes differ in speed by up to a factor of 2. A busy box loses up to a quarter of its time to the host. |
| Load | [`hawser bench`](../docs/internals/bench.md#many-load-machines) on other boxes: 2,048-byte events and 5 replicas. |

Clusters come from [`cluster init`](../docs/using/cli.md#real-machines), with 5 zones and default settings. Each figure is one run. Times
are in ms, as p50 / p99 of appends. A refusal or a timeout is a miss. No run gave a wrong answer.

```text
hawser cluster init --inventory hosts.csv --out bundles --listen 0.0.0.0 --shards 4096
hawser bench prepare z --tenants 40000
hawser bench --tenant-set z --rate 250000 --warmup 80 --seconds 270 --threads 2 --part I/60 --start-at T --out I.json
```

## 600 boxes

Commit `623e88c` ran the commands above, with a read of each event, from 60 four-core load machines that stayed half idle.
Of 67,500,015 appends, 66,546,632 were acknowledged, 910,483 refused and 42,900 unknown. No read was refused. The longest
shard stall was 12 s, and terms rose by 5,663.

These steps came in order. Latencies are the medians of each second's figure, among answered appends.

| From second | Step | Appends | Missed | Outcome |
|---|---|---|---|---|
| 0 | None | 23 / 827 | 1.5% | Still warming: p99 fell from 3,097 to about 200. |
| 30 | One box loses power for 10 s | 18 / 177 | 0.2% | |
| 55 | A zone loses power for 10 s | 26 / 676 | 0.9% | |
| 110 | Another zone is cut off for about 10 s | 30 / 1,016 | 2.5% | The cut took 7 s to make, and 8 s to heal. |
| 140 | Every key is rotated | 31 / 1,081 | 2.7% | All 600 in 24.5 s. |
| 166 | A remark is ordered, and then a running node is removed | 19 / 497 | 0.7% | At every node within 0.9 s, and 4.8 s. Its 34 replicas were rebuilt in about 80 s. |
| 250 | 30,000 forged frames, with a stopped node's keys | 20 / 342 | 0.2% | All were counted as rejected. |
| 261 | 300 shards move | 34 / 504 | 8.6% | 64 s, of which only 9 were under this load. |

From second 30, `hawser torture load --rate 100 --seconds 250` ran too. Its history and its audit of every replica **broke no
rule**, and its own longest stall was 6 s. Its two readers of all tenants' feeds never got through the other load's events,
so such feeds went unchecked. Afterwards `status` took 4 s, and found every shard taking writes.

In the first 30 s the median box lost 10% of its time to the host, and the worst 26%. Some append took over 0.4 s in every
second, so the run shows that the cluster comes through each fault, and not how fast it fails over. That build's `bench` could
also pause itself, and one load machine was 1.7 s late.

A run of 500,000/s followed, but only 36 of the load machines started in time. Of their 300,000 appends a second, without
reads and partly during the moves, 98.0% were acknowledged.

## 15, 30 and 60 boxes

These runs are of commit `7a5cbd9`. There are 6.8 shards for each box, as in the aim, 4,000 tenants, and two one-core load
machines for three boxes. Each event is read back once. The rows ran in order, for 20 to 30 s: the first after 110 s of warm-up, the others after 12 s. None held the limit.

| Offered to each box | 15 boxes | 30 boxes | 60 boxes |
|---|---|---|---|
| 417/s, skewed | 6,251/s, 11 / 60 | 12,516/s, 12 / 93 | 24,949/s, 11 / 83 |
| 417/s, flat | 6,239/s, 11 / 61 | 12,486/s, 12 / 91 | 24,919/s, 11 / 92 |
| 833/s, skewed; up to 0.14% refused | 12,483/s, 20 / 136 | 24,931/s, 28 / 183 | 49,866/s, 28 / 174 |

Another 15 boxes ran lighter loads in the same way.

| Offered to each box | Appends | Worst window's p99 | Limit |
|---|---|---|---|
| 250/s, skewed | 10 / 53 | 97 | missed |
| 250/s, flat | 9.8 / 18 | 35 | missed |
| 150/s, skewed | 9.5 / 15 | 19 | held |

The next table is without reads, flat, for 15 s a row, on commit `3ca8b70`. The nodes started cold at the first row. The
blank runs are void, since a load machine gave no result.

| Offered to each box | 15 boxes | 30 boxes | 60 boxes |
|---|---|---|---|
| 1,000/s | 14,890/s, 13 / 391; 0.2% refused | | |
| 2,000/s | 29,486/s, 27 / 713; 0.7% refused | | |
| 3,000/s | 40,145/s; 9% refused | 80,384/s; 9% refused | |
| 4,167/s | 47,827/s; 21% refused | 85,971/s; 25% refused | 164,736/s; 30% refused |

The same 60 cores as 15 boxes of four acknowledged about 143,000 of 250,000 a second, and refused the rest (`f2e7e96`, 20 s
after 30 s of warm-up). One of the 14 load machines started 10 s late, so that figure is a sum of their reports.

The [journal](placement.md) compares placements with few and many peers.

## Power cuts

Five boxes with 64 shards ran commit `9ae16c4` under `hawser torture load --seconds 200 --rate 600`. Power was cut to one, then
two, then all five; two were partitioned from three; then all five were cut again. A cut drops whatever was not synced. All 106,946
acknowledged appends were on every replica afterwards, and `torture check` found no rule broken. Each cut of all five lasted 4 s,
and no append was acknowledged for about 9 and 11 s. The longest stall was 14.7 s, and the client gave up on 1,648 appends.

A model that wrote none of the server repeated these faults on commit `bd015e1`, on five two-core boxes, with seed 600000021. All
110,481 acknowledged appends were on every replica, and no rule was broken. The longest stall was 9.6 s, and the client gave up on
one append.

## Many nodes on one machine

`bench/crowd NODES SHARDS RATE` runs a process for each node. These rows are of commit `f2e7e96` on 32 cores, with reads,
for 15 s after 20 s of warm-up. The [journal](scale.md#hundreds-of-jvms-on-one-machine) has how `cluster up` tunes such processes.

| Processes | Up in | PSS of each, idle / loaded | Idle CPU | Offered | Acknowledged | p50 / p99 | Elections |
|---|---|---|---|---|---|---|---|
| 300, 2,048 shards | 27 s | 67 / 89 MiB | 2.6 cores | 12,500/s | All | 266 / 836 | 0 |
| 600, 4,096 shards | 53 s | 67 / 88 MiB | 3.2 cores | 3,000/s | All | 356 / 983 | 0 |

The load shares those cores. Given one thread instead of eight, it is starved: 300 processes then showed 4,456 / 6,652.

Packed nodes share a process, with `cluster up --nodes-per-process 200`. These rows are with reads.

| Nodes | Machine | Commit | Up in | Memory | Idle CPU | Under load |
|---|---|---|---|---|---|---|
| 200 in one process, 1,024 shards | 1 core, 4 GiB | `7655a66` | 98 s | 903 MiB RSS | 0.26 cores | 50/s (Zipf): 35 / 700, none missed, no election |
| 2,000 in ten processes, 4,096 shards | 8 cores, 32 GiB | `f02ca7f`, with added logging | 108 s | 16 GiB | 2.2 cores | 200/s: 57 / 1,647, none missed, no election |

The last row ran with `-Xmx2g`. There `status` took 11 to 13 s. Five times, `bench/Orders.java spread` saw an order at
every node after 2.0 to 3.5 s, with a median of 2.6.

On separate boxes, commit `7a5cbd9` ran 1,000 nodes, eight to a process, on 125 of them. They acknowledged 12,274 of 12,500
appends a second with reads, at 35 / 659, with [1,339 elections](election-storms.md#elections-with-no-fault) in 30 s.
