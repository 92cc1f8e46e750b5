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
