# Runs of capacity

Hawser beside the release `48d06e0`, the floor and BookKeeper. The *floor* is a bare data path with the same hashes, signatures, TLS and syncs, and has only a flat load.
No answer was wrong. [One entry](figures-of-earlier-builds.md) has the summary, and [another entry](links-cost.md) the account by stage.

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

## One 32-core machine

The release with the floor, and then Hawser `491b9f46`, three times. Each run made a cluster with files in memory, and then one on disk, and ran the rows in this order.
A step had up to 16 s of warm-up, and 6 or 8 measured (the floor 5 or 6). A wrapper ran the Java client's steps in a few JVMs, on two threads without reads and four with.
The traces are those of `bench/traces FOLDER 20000 6`, on tenants of one shard each.

A cell has the three runs: p50 / p99 of appends, in ms (the nodes' CPU, in µs an append). Bold is within the limit, for reads too. "Served" is in thousands a second.

| Load | Hawser | `48d06e0` | Floor |
|---|---|---|---|
| In memory, no reads: 100,000, flat | **8.4 / 20 (122)**; **8.4 / 17 (125)**; 10 / 25 (136) | 12 / 25 (145); **9.2 / 18 (135)**; 11 / 28 (143) | **3.3 / 10 (55)**; **2.9 / 8.4 (52)**; **3.1 / 9.2 (54)** |
| Skewed | **8.0 / 15 (117)**; **8.3 / 15 (121)**; **9.0 / 18 (129)** | 14 / 29 (140); **9.5 / 18 (134)**; **11 / 19 (138)** | |
| In memory, with reads: 100,000, flat | **10 / 20 (160)**; **10 / 18 (161)**; 11 / 25 (163) | 23 / 47 (175); **12 / 21 (174)**; **11 / 21 (172)** | |
| Skewed | **9.3 / 16 (154)**; **10 / 18 (157)**; 13 / 27 (159) | | |
| 150,000, flat | served 87, with refusals; served 126; served 105, with refusals | | no report; 9.4 / 737 (43); 348 / 530 (44) |
| On disk, with reads: HTTPS at 30,000, flat | **7.5 / 16 (558)**; **9.9 / 22 (552)**; **11 / 24 (556)** | 11 / 31 (598); **8.3 / 18 (613)**; **8.1 / 18 (604)** | |
| HTTPS at 50,000 | served 31; served 47; 28 / 80 (374) | | |
| 2,000 | **1.8 / 3.9**; **2.1 / 4.6**; **1.9 / 4.3** | **1.9 / 3.4**; **1.7 / 2.9**; **1.8 / 3.0** | not run; **2.4 / 4.7**; **2.4 / 6.7** |
| A start after idleness | **3.9 / 7.6**; **4.4 / 8.0**; **4.4 / 9.4** | **5.3 / 11**; **5.0 / 9.6**; **5.1 / 11** | |
| Large events among small | **4.0 / 7.3**; **4.4 / 8.3**; **4.6 / 9.7** | **5.8 / 11**; **4.9 / 7.6**; **5.2 / 8.3** | |
| Scans | **4.0 / 6.7**; **4.3 / 7.2**; **4.5 / 8.8** | **5.5 / 10**; **5.0 / 7.6**; **5.1 / 7.7** | |
| Races | **3.8 / 6.8**; **4.3 / 7.6**; **4.5 / 8.6** | **5.8 / 9.6**; **4.8 / 9.8**; **5.1 / 8.8** | |
| A tenant that turns hot | **4.0 / 8.0**; 4.6 / 111, as the load fell 106 ms behind; **4.3 / 7.5** | **5.4 / 10**; **4.9 / 8.7**; **5.0 / 9.0** | |
| 60,000, flat | **7.4 / 13 (198)**; 12 / 26 (219); 8.0 / 64 (202) | **10 / 20 (245)**; **7.2 / 13 (234)**; **7.3 / 14 (236)** | **3.4 / 6.8 (81)**; **3.2 / 7.4 (80)**; **4.1 / 8.4 (77)** |
| Skewed | **7.2 / 14 (191)**; 13 / 287 (213); served 51, with refusals | **8.6 / 15 (245)**; **7.5 / 13 (242)**; **7.5 / 13 (243)** | |
| 80,000, flat | served 36 and 35, with refusals; 13 / 25 (176) | | |
| Skewed | served 45 and 60, with refusals; 12 / 67 (176) | | |
| 100,000, flat | 12 / 63 (146); 34 / 60 (150); served 46, with refusals | | not run; **5.1 / 10 (48)**; **6.2 / 16 (48)** |

- **An append takes 5 to 16% less CPU than in the release at 100,000,** and 2.2 to 2.5 times the floor's.
- **At 60,000 on disk the release held the limit in every run, and Hawser in one.** The order was unfair to Hawser, which had first written 5 GB more over HTTPS. The host also kept
  the machine's cores waiting for 9, 128 and 98 s in Hawser's runs, and 111, 12 and 35 in the release's. Each run collapsed at some rate and then served a higher one, which
  suggests the disk's throttle. We did not record the disk's state, so **a regression is not ruled out.** On a fresh disk, a trial shortly before had 8.0 / 14 at 60,000, and then served 79,000 of 100,000.
- **At 2,000 the p99 is about 1 ms worse than the release's** in every run. We have not found why.
- **HTTPS at 50,000** held the limit once in a trial [with files in memory](links-cost.md#smaller-changes), and never here.
- The release's first run reached our time limit before the floor's last two steps.
