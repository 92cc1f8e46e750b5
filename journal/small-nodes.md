# What a small node pays for

## Zeros ahead of the log

Writes took 256 KiB of zeros along only while groups were under 32 KiB. A one-core node at the customer's load has groups of
24 KiB when it flushes each 5 ms, so one that fell a little behind lost its cheap syncs, and fell further. The limit is now on the log's bytes a second.

| Ten one-core boxes, a flush each 9 ms | Disk flushes a second | The log's thread and the kernel's workers, % | Append p50 / p99, ms |
|---|---|---|---|
| No zeros, as the old rule chose | 211 | 11.9 | 17.5 / 36 |
| 2 MiB of zeros at a time | 112 | 8.2 | 16.5 / 27 |

## Cadence, turns and pings

These were found one after another on ten one-core boxes with 120 connections each, where the p99 had been over a second. **Their gains were not recorded one by one.**

| Seen | Change |
|---|---|
| When the host took part of a core, the node went on flushing each 5 ms, and its queues grew for seconds. | The pause between flushes follows idle and stolen time, up to 20 ms (`Linger`). |
| A round of the one thread lasted 10 ms, and a service's 120 connections got 1 ms of reading in it. | Callers get as much of the thread as its other work takes (`LoopShare`). |
| Each round read every socket, and then gave the engine 4 ms. Intake outran it. | A thread finishes what it has read before it reads more (`SocketLoop`). |
| The optimising compiler took half of a full core for many seconds. | It runs at a tenth of the node's priority. |
| Each waiting connection pinged ten times a second, which added 1,000 packets a second each way to a node that was behind. | A node that answers a client's other threads is not pinged. |
| About 150 of 2,000 incoming packets a second were bare acknowledgements. | A client's next request acknowledges the last reply. |

With all of them, ten boxes at 4,600 appends a second, a tenth over the customer's load, had a p99 of 35 ms in the median second. With a process of higher priority
taking a third of each core, in bursts of 2 to 22 ms, it was 103 ms. No call failed, and there was no election. One run each.

A box at the customer's load is about 27% idle. The node's one thread takes 24%, the log's 3%, the disk's workers 5%, and the network's tunnel and
interrupts about 36%. So over half of what is used is packets, and six in ten of those are clients'. With 3.5 requests a second on a connection, none of them can share one.

## A start-up cache trained under load: no gain

An earlier trial had a node warm in 7 to 11 s with a cache from a real node, against 18 to over 35. We built `hawser node train`, which ran the usual rehearsal
and then 45 s of the standard load, with a node's compiler flags. It is commit `309a3b01`. Five of ten boxes were trained, and all started cold under the full load.

| Share of a core, %, in each 10 s | Trained | Not trained |
|---|---|---|
| The node's thread | 20 to 26; 20 to 27; 21 to 24 | 25 to 29; 21 to 26; 20 to 25 |
| The compilers | 25 to 29; 6 to 19; 7 to 12 | 15 to 19; 11 to 15; 3 to 11 |
| Idle | 0 to 16; 14 to 32; 21 to 34 | 9 to 22; 19 to 30; 23 to 44 |

The p99 was 758 ms in the first second, 51 to 205 for the next fourteen, and under 60 after that. A trained node and another were also killed and restarted under load, and the trained one compiled more,
not less. Training took 80 to 103 s, against 27 to 47. So we took it out. Two likely reasons: the compiler's low priority had already taken most of the gain; and on three of the five
boxes the rehearsal's six nodes overloaded the core, so the record was not of a node that is well. A cache from a real node in service was not tried again.

## Wrong guess: the tenants' windows

On 60 boxes some seconds had a p99 of 1 to 2.5 s. We suspected `FairQueue`: a longer pause makes commits slower than its target, which shrinks a heavy tenant's window to 32 appends.
With a four times wider window switched on every other 20 s, and a third of each core taken, the longest wait in the queue was 44 ms without it and 0 with it. The standard load
spreads a heavy tenant over many leaders, so we concluded that none of them needs a wide window. That was the wrong guess: [on 60 boxes they did](sixty-boxes.md).

## The set's cadence, and the client's packets

A *box* is a one-core virtual machine. A *set* is five with 35 shards, at the customer's load unless a rate is given: 2,083 appends a second, each read back, from 120 connections
to each node. Throwaway switches took turns by the clock in warm processes. Idle time is the mean of five boxes, and is good to about 2 points with turns of 1 s, and 3 with turns of 5 s.

At a pause of 10 ms a box takes 1,850 packets a second and sends 1,400. Clients' requests and replies are 850 each way, and bare acknowledgements of replies are 500 more.
Peers' frames are 350 each way, and heartbeats 60. The node's thread takes 27% of the core, and its profile is flat: the largest leaf, checking signatures, is a tenth of it.

| Pause between flushes, on a slow set | 7 ms | 10 | 13 | 17 |
|---|---|---|---|---|
| Idle; stolen, % | 26; 3.6 | 33; 1.8 | 38; 1.6 | 41; 1.3 |
| Append p50 / p99 of the median second, ms | 17 / 48 | 20 / 43 | 23 / 41 | 28 / 44 |

So on boxes a longer pause costs the median, and not the tail.

| Change | Gain by itself |
|---|---|
| The pause grows sooner, and follows the partner with the least room, since a box also pays for its peers' flushes. | A set now pauses for about 13 ms, and not 7: see the table above. The partner's part was not priced alone. |
| That steep curve needs a host that has throttled the machine. A compiler that gives way counts as room elsewhere. | On plain cores the first change had raised the p99 to 30 to 50 ms for over 20 s after a restart. With these two it lasts about 5 s. One reading of 8% stolen was too weak a sign: plain cores had those too. |
| A busy connection's appends share packets (`AppendPace`). | **Unclear.** Switched at 7,000 a second on 4 connections, it saved a quarter of the incoming packets, added 3 ms, and gave 6 points on the busiest leader but none on average. At 8,000, the builds before and after had 23 and 31% idle and a p99 of 118 and 75 ms, but the index changed between them too. It does nothing at the customer's 3.5 appends a second on a connection. |
| Another thread faults in the log tail's next page (`HugePages`). | Not measured alone. A fresh 2 MiB page takes a box 7 to 9 ms, and the node's thread met two a second in its first minute. |

| Priced and left out | Result |
|---|---|
| Polling sockets every 2.5 or 5 ms | No idle time gained, and 2 to 4 ms lost. Waking is not what costs. |
| Sending to two of the four peers only every second flush | No gain within the noise. |
| No zeros ahead of the log | 5 points lost. At 7,000 a second it gained 3, which is near the noise. |
| Clients sending on a common 4 ms tick; no second tries of reads; delayed acknowledgements on peers' links; answering a read that waited on the loop | 0 to 3 points each, all within the noise. |
| Reading back from the leader, so that the read carries the acknowledgement of the reply | 1.5 points, and a p99 of 38 against 43. The standard load reads from any replica, and a busy leader could shed no reads. |
| Less inlining, and no loop optimisations or escape analysis | The compiler did 35 to 50% less work, but the node's thread took a tenth more on four boxes of five. |
| Survivor spaces of 16 MiB and not 5 (`75631e8f`) | Collections took 17 to 21% longer in all. Under a backlog of half a second, the small ones promoted no more. On 60 boxes each promoted megabyte added about 4 ms, which is the price of fresh pages; backlogs of seconds were not tried. |

**The network has a pulse of its own.** On 60 boxes the p99 alternated between about 65 and 150 ms each second. Every 2 s all boxes lost some 55 ms of CPU together, outside the JVM. Their
tunnels then send about three packets for each machine on that network, none of them ours. With 150 to 170 machines up, as in the runs below, that is part of every tail.

**`PerMethodTrapLimit=0` costs more than rare branches.** In compiled code each capturing lambda is made by a native call, apparently because that flag turns off the intrinsic. That is 3% of the node's
thread. A limit of 1 saved about 4%, but lets the first failover discard the hot code, so it stays.

## Against the targets

| Row | Target | This build | `48d06e0` | Floor |
|---|---|---|---|---|
| A quiet set, three runs of 50 s in turn: p99, ms | 25 to 38 | **49, 51, 51** | 1,794, 393, 1,573 | 22, 21, 25 |
| Its p50, ms | | 22 to 24 | 16 to 32 | 14 to 15 |
| Its idle time, % | | 43, 41, 42 | 17, 20, 14 | 52, 52, 47 |
| A set on plain cores: µs for an append and its read | 1.1 times the floor's | **1,080, 956, 1,055** | 1,104, 1,054 | 590, 628 |
| Seconds from a restart there until a second's p99 is within 25 ms | 10 | 9, 10, 8 | Still over at times after 23 | |
| A set without reads, on 4 connections: p99 at 8,000 a second, ms | | 75, 83, 77, 82 | 257, with refusals | |
| At 10,000 | | 165, 301, 69 | | |
| At 12,500, which would need 100 boxes for 250,000 | 100 | **395; 1,139 with refusals** | | 76, 110 |

The floor gathered for 8 ms in the quiet set, 5 on plain cores and 10 without reads. The quiet set's build had the larger survivor spaces, and neither rule for plain cores. The last build had
a p99 of 62 and 81 ms there a few minutes later, with 34 and 33% idle and no floor beside it. We do not know whether the hosts or the build had slowed; the build before it had 48 ms and 42% on the other set.
The runs without reads were on three builds and both sets.

**Only the cold node meets its target,** on plain cores, and single seconds later on still pass 25 ms. When all five start cold they take 5 to 18 s of load there, and about 45 on boxes. At 8,000 a set, 250,000 a second needs 156 boxes.

The largest stage left is clients' packets, three in four of all. Twice it was reshaped, by fewer pings and acknowledgements and by shared packets, and the flush twice by its cadence. Neither the framing nor the
gate was rewritten. We estimate that a transport without Netty's pipeline would save 2 points.
