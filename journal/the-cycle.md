# When to send, when to ack, and how long to pause

**Problem.** Under load a node syncs, and only then sends its entries and acks. [On separate machines](bytes-on-separate-machines.md) we suspected that of the long tail.

**Method.** A throwaway switch ([the patch](the-cycle.patch)) changed the cycle every 2 s in warm nodes, three times round. It also added delays to hops and syncs.
A figure is the median second's, of six. CPU is µs of five nodes for an append. No time was stolen from the nodes on purpose, so real hosts may order these differently.

## Sending and acking

Five nodes with a four-core node's threads shared six cores, at 10,000 appends a second. A hop between nodes took 1.6 ms, and a sync 1 ms or more, with a mean of 1.5.

| Cycle | A pause of 2.4 ms: p50 / p99, CPU | Of 3.6 ms |
|---|---|---|
| As it was | 10.9 / 16.9, 447 | 11.7 / 16.6, 379 |
| **Ack a slow sync as it ends** | 10.1 / 14.6, 427 | 11.2 / 15.1, 354 |
| Send before the sync, and ack as it ends | 10.2 / 15.8, 471 | |
| Also begin a sync as soon as a block arrives | 10.1 / 14.9, 485 | 10.5 / 17.3, 465 |
| Also a second sync in flight, on an ideal disk | 9.6 / 15.4, 504 | |

The old cycle had one fault. A sync that outlasted three quarters of the pause had its acks wait for the next flush, and for that flush's own sync. We kept the second row, which mends that.
It cannot really save CPU, so the difference from the first row shows the noise. **Our guess was wrong:** the other cycles gain under 1 ms more, for 10 to 30% more CPU. The order within the cycle does not explain a tail of 50 ms.

## The pause on one core

Five one-core nodes at 24,000 a second, with syncs of 0.7 ms. A stall of over a second, of unknown cause, hit the first three rows' last round. So the table gives the range of the other seconds' p99.

| Pause | p50 | p99 | CPU |
|---|---|---|---|
| The old rule: 5 ms, growing to 20 as idle time falls from 30% to none | 14.0 | 25 to 61 | 162 |
| 3.5 ms | 8.5 | 20 to 42 | 160 |
| 5 ms | 11.0 | 21 to 67 | 144 |
| **7 ms** | 12.9 | 21 to 29 | 126 |
| 10 ms | 17.9 | 25 to 29 | 119 |

The slowest appends take two pauses and about 8 ms, so a pause of over 8 ms cannot meet a limit of 25. On a core that no host throttles, the pause now stops at 7 ms until under 4% is idle.
Throttled machines keep the old rule, which [was measured on them](small-nodes.md). The new rule was not run in turn with the old.

## A member that cannot keep up

On five servers, one follower that lost 20 to 35% of its time to its host took the median to over 120 ms, and appends were refused, though the other four had time to spare.
Once its link was full, hundreds of shards left the live stream. Their copies were not paced, since each shard had only just fallen behind, and were not charged, since they only kept pace with appends.
So all of its traffic went as copies, at about 27 µs an entry.

A recovered voter that is behind on more than 32 of a leader's shards, and that commits do not need, is now copied to only within the budget. Its shards return one by one.

| Five one-core nodes, 28,000 a second, one stopped for 50 ms in each 100 | Before | After |
|---|---|---|
| Each second's p99 with no fault, ms | 18 to 59 | 12 to 15 |
| From the fourth second of the fault | 71 to 129 | 13 to 21 |
| After the fault ended | 336 to 1,860 | 13 to 72 |

That is one run each, and the first row shows that the machine was busier during the first. No append was refused in either. It has not been repeated on separate machines.
In both, the slowest appends of the fault's first two seconds took 1.3 to 1.7 s, with elections. That is not traced.
