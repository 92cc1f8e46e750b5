# Runs of level 4

**The question.** What did the block path, the rows and the small index gain together? `dd38d47e` and `22e239fd` ran in turn, three times, on a machine that ran nothing else.
[The manual](../docs/reference/performance.md#method) has the method. Each cell lists the three runs in order, and no answer was wrong.

## One core for each node

The p99 in ms, flat / skewed. "Refused" means that some appends were.

| Thousands a second | `dd38d47e` | `22e239fd` |
|---|---|---|
| 15 | 18 / 19; 18 / 19; 18 / 17 | 18 / 17; 16 / 17; 17 / 15 |
| 20 | 18 / 16; 20 / 16; 20 / 16 | 16 / 20; 14 / 15; 16 / 15 |
| 25 | 19 / 16; 20 / 21; 20 / 19 | 20 / 721; 18 / 15; 22 / 15 |
| 30 | 25 / 24; 25 / 24; 22 / 20 | 51 / 44; 21 / 18; 18 / 18 |
| 40 | 39 / 32; 45 / 46; 47 / 99 | refused / 520; 29 / 18; 37 / 208 |
| 50 | 1,139 / refused; 188 / 68; refused / 113 | 111 / refused; 38 / refused; 41 / 75 |

**Wrong guess: that a third less CPU in a profile would show as capacity.** Profiles on a shared machine had shown that gain. In turn, on a quiet one, it is about a tenth in two runs and nothing in the first.
The target of twice the capacity is missed.

**The new build has stalls that the old one lacks,** with 716 to 991 hand-overs each. [They were traced later](one-core-capacity.md#the-stall), to the survey of positions.

## Five nodes on 32 cores

The p99 in ms, and the nodes' µs for an append. The host kept the machine waiting for 85, 12 and 84 core-seconds in the old build's runs, and for 25 in each of the new one's, which favours the new.

| Load | `dd38d47e` | `22e239fd` |
|---|---|---|
| 100,000, flat, no reads | 24 (137); 27 (132); 40 (140) | 27 (134); 12 (102); 14 (116) |
| Skewed | 20 (130); 21 (125); 23 (138) | 23 (121); 13 (98); 13 (107) |
| 100,000, flat, with reads | 449 (187); 28 (163); 31 (165) | 63 (150); 34 (143); 18 (142) |
| Skewed | 74 (170); 33 (170); 33 (170) | 18 (160); 21 (157); 18 (157) |
| 50,000, flat | 15 (209); 11 (206); 13 (217) | 19 (229); 12 (187); 16 (227) |
| Skewed | 12 (205); 11 (191); 12 (211) | 13 (183); 15 (192); 11 (176) |
| 2,000 | 4.5; 3.4; 4.5 | 3.5; 3.1; 3.1 |
| 30,000 over HTTPS | 26 (570); 15 (590); 24 (575) | 15 (588); 13 (562); 16 (593) |
| The stall after a kill, ms | 371; 378; 405 | 322; 343; 340 |
| After a freeze | 674; 566; 562 | 586; 632; 534 |

An append without reads takes 0.77 to 0.98 of the CPU, pair by pair. The target was 0.6.

## The peers, and the mixed load

The p99 in ms, and the servers' and the clients' µs for an append in the first run.

| Thousands a second | Hawser | BookKeeper | Kafka, without syncs |
|---|---|---|---|
| 5 | | | 6.0; 7.3; 8.5 (2,277 + 343) |
| 10 | | | 25; 34; 19 (2,166 + 306) |
| 20 | 6.0; 8.6; 6.7 (324 + 47) | 2.1; 2.8; 2.4 (205 + 178) | 502; 623; 153 (1,398 + 197) |
| 50 | 13; 13; 13 (127 + 19) | 5.7; 5.5; 4.5 (96 + 83) | |
| 100 | 15; 14; 19 (102 + 17) | served 80; 77; 77 | |
| 150 | 33; 51; 40 (109 + 19) | served 54; 39; 47 | |

The mixed load's appends had a p99 of 10 or 11 ms at 62,500 events a second, and of 19, 18 and 23 at 200,000. The group's lag reached 8.5 to 9.2 s, and 16 s.
We did not trace that, and the runs are too short to tell a slow start from a slow worker. They predate [the longer turns for busy shards](the-hour.md).

## 300 processes

One run of `WARMUP=20 MEASURE=10 CHANGES=100 bench/crowd 300 2048 12500`, at `ecde7a52` on 32 cores. Test suites shared them at its start and for its last 40 s.
With no change, no append failed and the p99 was 487 ms. The rotation then took 46 s and 150 moves took 58. Meanwhile 5 appends were refused and 28 had no known outcome,
a shard stalled for 9.8 s, and there were 251 elections. No answer was wrong.

The same command then ran three times in turn with the release before, on a machine that did nothing else. No call failed in any run.

| | `dd38d47e` | `609e0a7f` |
|---|---|---|
| p99 with no change, ms | 74, 72, 67 | 65, 71, 55 |
| The rotation, s | 30, 26, 24 | 34, 28, 26 |
| The moves, s | 55, 20, 21 | 24, 29, 22 |
| The longest stall, s | 5.9, 3.8, 3.0 | **5.1, 6.0, 4.6** |
| Hand-overs | 1,182, 240, 306 | **1,895, 1,474, 733** |

The load alone leaves the machine 10 to 19% idle. During the changes it was often under 5% idle, with up to 500 threads waiting for the 32 cores. So the stalls are probably queues for a core.
This build hands over more shards in them than the release before did.

## No run on many machines

Each size was to be tried only once the one below had passed, and [the hour](the-hour.md) did not. So level 4 has not run on 40, 60 or 600 machines.
