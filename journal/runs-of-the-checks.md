# Runs of the simulator and of torture

The runs behind the manual's results, with their commits and seeds.

## The simulator

Commit 9ae16c4, on a 32-core machine with Java 25 that torture runs kept busy. The seeds were new, and
each was run once.

| Run | Result |
|---|---|
| `sim/run --from 501000001 --seeds 100000 --threads 16` | No violation in 264 simulated hours, in 1,289 s. |
| `sim/run --hostile --from 502000001 --seeds 4800 --threads 8` | 10,838,733 frames with lies in 356 fields, in 256 s; no violation. 8,548,830 were rejected, 1,942,199 had no effect, and 347,704 were valid or lied in a hint. |
| `sim/fuzz 60` | No finding in 552,734 frames, 997,238 requests, 3,694,960 tokens and 18,330 files. |
| 10,000 seeds from 503000001, on a scratch build in which a node declines entries whenever any write is waiting | No violation, with over 10,000 messages declined. |

A model that wrote none of the server repeated the check on commit bd015e1. It found no violation in 140,000 new seeds
(80,000 from 601000001 and the rest from 601100001; 370 simulated hours), nor in 1,000 hostile seeds from 602000001, with
2,290,581 lying frames.

At 2be137c, 10,000 seeds with real clients from 701000001 and 10,000 ordinary ones from 702000001 (68 simulated hours) broke
no rule of safety. Two failed on a client's progress, for one cause, which has been fixed.

Planted bugs: at 9ae16c4, the 33 bugs of that commit were all caught. Each later one was caught when it was added.

## Torture

A model that wrote none of the server or client made these runs of commit 53aa70c, once each, each alone on a VM with 8
cores. **No run broke a rule, in 52 minutes and 382 faults, and none of 5,478 lies was believed.**

| Run | Seed | Nodes, shards | Seconds | Faults | Appends acknowledged | Client errors |
|---|---|---|---|---|---|---|
| All kinds | 700000010 | 6, 32 | 407 | 47 | 171,997 | 4,372 |
| | 700000011 | 5, 32 | 409 | 60 | 174,021 | 1,114 |
| | 700000012 | 7, 32 | 410 | 50 | 170,358 | 4,084 |
| | 700000013 | 5, 256 | 450 | 64 | 202,677 | 811 |
| | 700000014 | 9, 32 | 432 | 38 | 175,575 | 7,552 |
| All kinds, `--rate 1500` | 500000009 | 7, 32 | 441 | 34 | 500,558 | 13,972 |
| Liars, among eight other kinds | 700000015 | 6, 8 | 404 | 73 | 159,460 | 5,750 |
| `crashes` | 700000017 | 5, 64 | 150 | 16 | | |

In the first three, client errors came with all nodes killed, with two faults at once, or with full disks.

Commit 696f24a ran seeds 700000020 to 700000025 for 210 s each: 184 faults, 2,263 lies, and no promise broken. One run failed
by [a mistake of torture's own](bugs-found-by-torture.md#a-liar-with-a-retired-key).

**`moves` does not pass reliably on 8 cores**, where its load overwhelms 15 new JVMs. Of four runs of 204c86e4, one failed on
progress, two finished the rotation and the moves, and one had not yet; all were stopped before their audits ended. With
`--rate 500`, 696f24a passed twice. `frames-in-flight` was not run.

[Another entry](bugs-found-by-torture.md) has earlier runs, and what they found.
