# Runs of capacity

Hawser beside the release `48d06e0`, the floor and BookKeeper. The *floor* is a bare data path with the same hashes, signatures, TLS and syncs, and has only a flat load.
No answer was wrong. [The manual](../docs/reference/performance.md) has the summary, and [another entry](links-cost.md) the account by stage.

## Five four-core servers

One set of five four-core servers and three eight-core load machines ran each system three times, on 4,096 shards without reads. Hawser was `4889fd06` with the mended probe of `2142b0f3`. Each turn began on an empty disk,
and warmed for 24 to 34 s (the floor 10). A step had 2 s of warm-up and 8 measured, flat and skewed by turns. A small wrapper ran all steps of a turn in one JVM on each load machine.
No Hawser or BookKeeper load fell more than 14 ms behind. The host took at most 8% of a server, but for 15% in two of BookKeeper's steps.

A cell is thousands offered a second: p50 / p99 / the worst window's p99, in ms (servers' + clients' CPU, in µs an append). Bold is within the limit.
The floor's percentiles are those of its worst load machine.

| In order | Tenants | Steps |
|---|---|---|
| Hawser | Flat | **20: 9.4 / 16.4 / 16.8 (264 + 86)**; **30: 10.4 / 17.8 / 18.6 (188 + 69)**; **40: 11.8 / 21.9 / 22.8 (158 + 56)**; 60: 30.2 / 153 / 170 (133 + 41); 90: served 72, 15% failed (133 + 39) |
| Hawser | Skewed | **20: 9.0 / 14.7 / 15.1 (264 + 83)**; **30: 11.5 / 20.2 / 20.9 (219 + 64)**; 40: 13.4 / 28.4 / 29.2 (173 + 51); 60: 25.6 / 162 / 171 (140 + 41); 90: served 68, 7% failed (136 + 39) |
| BookKeeper | Flat | **20: 4.0 / 7.4 / 7.6 (248 + 251)**; 60: 7.5 / 28.7 / 30.5 (112 + 143); 90: 245 / 762 / 844, served 82 (90 + 128) |
| BookKeeper | Skewed | **20: 4.4 / 11.5 / 11.6 (240 + 262)**; **40: 5.4 / 14.3 / 15.7 (163 + 183)**; **60: 7.7 / 19.5 / 20.6 (106 + 147)**; 90: 268 / 457 / 461, served 85 (81 + 112) |
| BookKeeper | Flat | **20: 5.0 / 12.9 / 12.7 (248 + 271)**; **40: 6.2 / 18.2 / 18.6 (134 + 186)**; **40: 5.7 / 13.0 / 13.3 (133 + 180)**; **60: 7.4 / 20.2 / 21.5 (101 + 143)**; 90: 461 / 1671 / 1827, served 73 (79 + 161) |
| BookKeeper | Skewed | **20: 4.7 / 10.9 / 11.7 (239 + 258)**; **40: 6.2 / 14.7 / 15.6 (132 + 180)**; **60: 8.6 / 20.1 / 20.9 (108 + 145)**; 90: 313 / 1270 / 1294, served 78 (82 + 142) |
| Hawser | Flat | **20: 10.2 / 17.0 / 17.4 (265 + 91)**; **30: 12.5 / 22.3 / 23.4 (202 + 74)**; **40: 13.4 / 24.1 / 24.7 (156 + 56)**; 60: 37.4 / 156 / 159 (136 + 41); 90: served 66, 20% failed (142 + 43) |
| Hawser | Skewed | **20: 9.9 / 16.5 / 17.2 (261 + 86)**; **30: 12.2 / 21.0 / 21.5 (212 + 68)**; 40: 13.5 / 27.8 / 30.3 (161 + 53); 60: 25.1 / 68.6 / 68.6 (125 + 40); 90: served 72, 15% failed (123 + 35) |
| BookKeeper | Flat | **20: 4.4 / 7.9 / 8.3 (246 + 251)**; **40: 6.0 / 14.4 / 14.5 (140 + 180)**; **40: 5.2 / 11.5 / 12.4 (134 + 174)**; 60: 7.4 / 24.4 / 39.7 (101 + 136); 90: 672 / 1147 / 1147, served 79 (71 + 147) |
| BookKeeper | Skewed | **20: 4.3 / 9.0 / 8.6 (245 + 250)**; **40: 5.2 / 10.9 / 11.6 (139 + 177)**; **60: 7.8 / 22.9 / 25.0 (106 + 139)**; 90: 161 / 905 / 909, served 81 (79 + 133) |
| Hawser | Flat | **20: 9.2 / 15.4 / 15.9 (262 + 83)**; **30: 12.1 / 21.1 / 21.6 (203 + 73)**; 40: 13.4 / 25.2 / 26.4 (161 + 54); 60: 38.7 / 158 / 187 (130 + 43); 90: served 66, 20% failed (132 + 42) |
| Hawser | Skewed | **20: 9.3 / 16.0 / 16.3 (263 + 85)**; **30: 11.3 / 20.4 / 21.0 (210 + 62)**; 40: 14.5 / 28.7 / 29.8 (169 + 52); 60: 39.7 / 121 / 185 (134 + 39); 90: served 58, 28% failed (126 + 40) |
| `48d06e0` | Flat | **10: 8.7 / 16.3 / 17.5 (535 + 113)**; 20: 9.9 / 26.5 / 25.3 (310 + 96); 40: served 39, 1% failed (216 + 60), 1,421 elections; 60: served 55, 7% failed (150 + 46) |
| `48d06e0` | Skewed | **10: 8.3 / 15.2 / 14.9 (517 + 112)**; 20: 10.5 / 25.9 / 30.2 (309 + 88); 40: 17.8 / 56.6 / 59.1 (179 + 52); 60: served 55, 8% failed (149 + 43) |
| `48d06e0` | Flat | **10: 8.6 / 16.3 / 16.9 (527 + 112)**; 20: 11.3 / 42.8 / 41.0 (322 + 91); 40: 21.2 / 240 / 283 (190 + 55); 60: served 52, 13% failed (157 + 53) |
| `48d06e0` | Skewed | **10: 8.5 / 16.2 / 17.9 (534 + 109)**; 20: 10.5 / 28.2 / 36.1 (315 + 81); 40: 17.4 / 66.0 / 69.1 (181 + 53); 60: served 54, 9% failed (146 + 47) |
| `48d06e0` | Flat | **10: 8.6 / 15.5 / 15.9 (508 + 126)**; 20: 9.7 / 25.5 / 26.0 (314 + 90); 40: 20.9 / 126 / 136 (194 + 54); 60: served 57, 5% failed (147 + 46) |
| `48d06e0` | Skewed | **10: 8.8 / 17.3 / 18.9 (538 + 115)**; 20: 9.9 / 21.9 / 26.8 (299 + 86); 40: 15.5 / 43.8 / 45.8 (174 + 53); 60: served 55, 7% failed (147 + 45) |
| Floor | Flat | 20: 6.7 / 18.6 / 27.2 (173); **30: 7.6 / 19.3 / 23.2 (127)**; 40: 6.9 / 18.4 / 30.3 (99); 60: 9.1 / 34.2 / 34.5 (67); 90: 35.6 / 153 / 166 (48) |
| Floor | Flat | **20: 6.9 / 12.7 / 13.1 (179)**; 30: 7.4 / 22.0 / 27.4 (125); **40: 8.6 / 19.7 / 19.9 (94)**; 60: 15.4 / 51.0 / 58.1 (65) |
| Floor | Flat | **20: 6.4 / 11.7 / 12.5 (185)**; 30: 7.1 / 22.5 / 26.6 (130); **40: 7.9 / 22.9 / 22.7 (96)**; 60: 11.8 / 57.0 / 71.0 (67) |

- **Hawser's capacity is 30,000, and BookKeeper's 40,000 to 60,000.** Hawser misses 40,000 narrowly, and the floor held it in two runs of three.
- **At 60,000 Hawser queues with a fifth to nearly half of each box idle.** We take the cause to be [the slowest box's loop](several-cores.md#the-loop-is-full), and did not trace it again.
- **With clients, Hawser takes about two thirds of BookKeeper's CPU** at 40,000. Its servers alone take more than the bookies.
- **44 cores were not divided otherwise.** Twice BookKeeper's capacity is 80,000 or more, and the floor misses even 60,000 on this division. [An earlier build](several-cores.md#beside-bookkeeper-again) on five eight-core servers missed 40,000.

**What went wrong.** Two load machines missed BookKeeper's first warm-up, so that turn has no flat step at 40,000 and began colder. Its later turns have two such steps. In its second turn
one load machine had not finished counting the stored events; every other count agreed. A turn of the release began late, and was stopped and run again. The floor's step at 90,000 left a report only once.
The second turns of Hawser and the floor had a further step under the profiler, which is left out.
