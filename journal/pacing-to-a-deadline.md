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
| After, with four slices in flight and half of the room | 50 | 59; 78 | 18 to 22; 7 to 8 | 110; 92 | 81 |
