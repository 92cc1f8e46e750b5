# Pacing copies to a deadline

On [60 boxes](sixty-boxes.md) a removal missed both of its limits: its p99 was up to twice the quiet one, and it took 119 to 127 s. [The manual](../docs/internals/background-work.md#the-pace-of-a-learners-copy) describes what was built.

## What a copy costs a box

A box's host charges its network and disk to the same share as its core, so no clock inside sees the price. We ran a spinner of the lowest priority, switched paced work on and off every 200 ms, and counted what the spinner lost.
Six boxes for the reads and three for the rest; the ranges are theirs.

| | µs | For a MB of 2 KB entries, ms |
|---|---|---|
| Sending 200 bytes, with its TCP acknowledgement | 240 to 410 | |
| Sending 64 KiB; 128; 256 | 560 to 820; 980 to 1,190; 1,220 to 1,820 | 11; 8; 6 |
| One direct read of 4 KiB | 70 to 210 | |
| 64 of 8 KiB in one request | 510 to 1,520 | 7 |

The budget saw about half of a sender's real cost. So a sender that took "half of the idle time" took all of it.

## What was wrong

| Seen | Change |
|---|---|
| Each sender went at the same 5 to 7 MB/s, whatever it had to send. A slow box with 180 MB had no idle time, and a quick one with 550 MB decided when the removal ended. | Each goes as fast as its own backlog needs, and uses only room beyond 20% to end sooner. |
| That rate was one slice of 128 KiB for each turn of the loop, and not the budget's. | Slices of 256 KiB, three in flight. |
| No shard that was moving could be handed on, and after a removal every shard of the set is. | One that waits for a copy can. Its copy goes with it. |
| A quarter of the reading thread's time was in the page cache. Each run's seal came that way, and so did each record that shares its end with another, which is most of a moving shard's. | Both are read directly (`LogReader.records`). |

## Measured

Fifteen boxes at the customer's load for each. A node is removed after 300 s, and 7 shards move 50 s later. One run each, and no call failed. A figure is the median second's, in ms. The removed node's set has a third of
the calls here and a twelfth on 60 boxes, so the p96 here stands for the p99 there. The four changes were not priced apart.

| Build | Quiet p99 | Removal: p96; p99 | Its three busiest senders: idle; stolen, % | Removal; moves, s | Moves: p99 |
|---|---|---|---|---|---|
| Before | 46 | 94; 153 | 10 to 11; 12 | 147; 84 | 81 |
| After, with four slices in flight, half of the room, and 40 s for a move | 50 | 59; 78 | 18 to 22; 7 to 8 | 110; 92 | 81 |
| `25ccca6d` with 22 s for a move. It also has a new cadence of flushes. | 48 | 68; 90 | 23 to 25; 4 to 6 | 101; 72 | 65 |

In its first 50 s the quicker move had a p99 of 104 ms, and the slower 125. So we took 20 s, which was not itself run on boxes.

**The collector.** On plain cores a young collection took about 1.3 ms, and 10 to 30 during copies. We took the cause to be the cache of runs, which only a shard with several new members needs, and now keep
runs only for those (`aff6ab01`). On boxes the 90th percentile of pauses in a removal was 22 ms before and 9 after, in runs of different loads and builds.

**One by one.** In a run of 60 boxes, before any of this, a sender with no idle time sent 3 MB/s for 100 s and gained a tenth of its backlog: it only kept pace with 13 shards. So a sender with under 10% of room serves
two at a time (`d36837db`). **No gain is shown.** At 136% of the customer's load our senders still had 13 to 16% idle, so this is not that case. One run each, and no call failed:

| | Quiet p99 | Removal: p96; p99 | Removal, s | Stall, ms |
|---|---|---|---|---|
| Two at a time | 75 | 95; 125 | 109 | 1,039 |
| All together | 58 | 100; 138 | 100 | 790 |

## On plain cores

Six nodes, each on a core of one eight-core machine, at 5,000 appends a second with reads. One is removed, and three shards move. At most two seconds may have a p99 over 50 ms. The quiet one was 12, and no call failed.

| Build | Seconds over | Usual p99 during the copies, ms | Stall, ms |
|---|---|---|---|
| `491e0f52` | 5 | 44 to 51 | 198 |
| A deadline, and half of the room | 5 | 44 to 50 | 214 |
| A quarter of the room (`25ccca6d`) | 1 | 29 to 37 | 277 |
| `d36837db`, twice | 1; 1 | 17 to 43 | 169; 189 |

`torture --scenario moves` passed there on seeds 7301 to 7303, each with a later build of these, and with stalls of 34, 23 and 26 s.

## What is left

| Miss | Evidence |
|---|---|
| A removal's first second stalls one shard for 0.8 to 1.5 s, and the limit is 1. | The survivors have no idle time then. In each of four runs whose logs we read, two of them stood for one shard. Putting off the first copies by 1.8 s did not cure it. |
| The removal's p99 is at its limit. | Its p96 was 1.2 and 1.4 times the quiet p99 at the customer's load. |
| Learners still link to every member. | By the prices above, a peer's heartbeats take about 0.5% of a box, and a move added six or seven peers. Not built. |
| Only leaders send. | Learners that copy from each other were not built. |
