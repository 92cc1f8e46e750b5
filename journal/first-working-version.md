# The first working version

Commit `aec3e77`, tagged `first-working`, is the first that does the main job from start to finish: `./hawser demo` ran
five processes, appended, read from a follower, survived a killed leader, refused a forged frame and verified the disks.
Later versions are measured against it.

Five node processes and the load generator on one 32-core AMD EPYC virtual machine with one disk; 4,096 shards, 40,000
tenants drawn flat, 2 KB events, a token read of each; 12 to 15 s of warm-up, then 8 to 10 s measured.

| Offered | Served | Append p50 / p99, ms | Read p99, ms | CPU µs an append | Notes |
|---|---|---|---|---|---|
| 30,000/s | 29,945 | 10.0 / 80.9 | 67.6 | 396 | |
| 30,000/s | 29,891 | 4.5 / 15.0 | 4.8 | 444 | |
| 30,000/s | 30,007 | 4.6 / 17.0 | 10.9 | 435 | |
| 60,000/s | 50,217 | 725 / timeout | 868 | 387 | 167 elections, and **2 wrong answers**: void |
| 60,000/s | 58,688 | 173 / 467 | 151 | 251 | 1,042 refused |
| 60,000/s | 58,672 | 112 / 457 | 124 | 252 | |

This version has known faults, so use it only as a baseline. Its client can report a written append as failed
([two wrong answers](two-wrong-answers.md)), it collapses into [elections](election-storms.md) under overload, and it has
the [bugs that the simulator found](bugs-found-by-the-simulator.md).
