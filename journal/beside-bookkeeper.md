# Beside BookKeeper

**Problem.** Apache BookKeeper also shares one journal among thousands of logs, and was by far the strongest peer at our
shape. The figures came from a driver outside this repository, so nobody else could check them.

**Result.** On separate machines Hawser `17f8c0ad`, which has blocks, is behind BookKeeper. It misses each target here:

| Target | Hawser | Reference |
|---|---|---|
| BookKeeper's capacity on five four-core servers | within the limit at 10,000/s in four sets of six, and at 20,000 in one | at 20,000 in five; at 40,000 in three warm-up steps |
| Twice BookKeeper's rate | serves 49,000 to 61,000/s | 50,000 to 75,000, held back by its load machines |
| Half its CPU, clients included | 412 µs at 20,000/s; 256 at 40,000 | 548; 341. So three quarters. |
| One and a half times the floor's CPU, on the servers | 318 µs at 20,000/s; 194 at 40,000 | 176; 93. So 1.8 and 2.1 times. |

Against 0.1.0 on the same boxes, the servers' CPU fell by 0 to 12% at 20,000/s. At 40,000, where 0.1.0 failed appends in
every set and Hawser in one, the median fell from 235 to 194 µs. The most served rose from about 36,000 to 51,000. CPU
figures are medians of six sets. Later commits, among them the work on [leaders](few-leaders.md), were not measured. [A later comparison](several-cores.md#beside-bookkeeper-again) found BookKeeper further ahead.

## Method

Six independent sets of AMD EPYC virtual machines ran at the same time: three flat and three skewed. Each had five
four-core servers and four eight-core load machines, and ran the four systems in turn, in its own order. The load was the
standard one without reads, on 4,096 shards. The *floor* is a bare Java data path from outside this repository, with the
same hashes, signatures, TLS and syncs, and five leaders. It has only a flat load, so it ran that in all six sets.

Each system started on an empty disk and ran a warm-up step of 30 to 35 s (the floor 16 s). Each later step had 5 to 7 s of
warm-up and 10 s measured. One JVM on each load machine ran all steps of Hawser, 0.1.0 or BookKeeper, so that their clients
were warm too. For Hawser that took a small wrapper which calls `Main.run` for each step. CPU is that of the processes;
the network's tunnels and the kernel's other work add 70 to 150% on the servers.

## Results

Latencies are in ms, and CPU in µs an append. Three figures in a cell are three sets. "Failures" means that some appends
were refused or timed out.

| Offered, /s | System | p50 | p99, flat | p99, skewed | Servers' CPU | Clients' CPU | Median of their sum |
|---|---|---|---|---|---|---|---|
| 20,000 | Hawser | 9.8 to 15 | 37; 144; 29 | 21; 28; 37 | 297 to 333 | 86 to 98 | 412 |
| 20,000 | 0.1.0 | 10 to 14 | 27; 62; 40 | 40; 26; 40 | 298 to 349 | 80 to 99 | 422 |
| 20,000 | Floor | 6.8 to 8.6 | 150; 22; 16 | 21; 72; 17 | 161 to 179 | 78 to 111 | 264 |
| 20,000 | BookKeeper | 4.5 to 8.0 | 18; 9.2; 13 | 26; 18; 22 | 233 to 263 | 275 to 324 | 548 |
| 40,000 | Hawser | 18 to 39 | 254; failures; 157 | 303; 74; 207 | 188 to 200 | 58 to 66 | 256 |
| 40,000 | 0.1.0 | 25 to 93 | failures; failures; failures | failures; failures; failures | 205 to 300 | 62 to 87 | 300 |
| 40,000 | Floor | 8.4 to 12 | 84; 50; 41 | 147; 122; 32 | 90 to 94 | 44 to 61 | 140 |
| 40,000 | BookKeeper | 5.5 to 8.8 | 1278; 38; 74 | 44; 45; 77 | 132 to 160 | 195 to 225 | 341 |

In thousands a second. "None" missed the limit at 10,000; "under 20" missed it at 20,000, and was not tried lower. Warm-up
steps do not count. The floor served all that it was offered in a step that reported, bar 0.5% in one.

| System | Highest step within the limit, flat | Skewed | Most served, flat | Skewed |
|---|---|---|---|---|
| Hawser | 10; 10; 10 | 20; none; none | 49; 51; 51 | 50; 61; 55 |
| 0.1.0 | 10; none; under 20 | under 20; 10; 10 | 37; 35; 32 | 34; 38; 37 |
| Floor | under 20; 20; 20 | 20; under 20; 20 | 80; 80; 40 or more | 40 or more; 80; 80 |
| BookKeeper | 20; 20; 20 | under 20; 20; 20 | 50; 75; 62 | 67; 73; 66 |

- **Skew made no difference that shows** through the noise.
- **Hawser stops at about 50,000/s with its busiest server using 3.0 to 3.2 of four cores.** That suggests one full thread,
  but we took no profile.
- **Hawser held elections with no fault injected** in two sets. In one the host took a third of a server's time; in the
  other, at 40,000 and 60,000/s, at most 8%. 0.1.0 held none, but did not meet so slow a box.
- **BookKeeper's bookies are cheaper than Hawser's nodes, and its clients three times dearer.** Its bookies never used over
  three cores.
- No answer of Hawser's was wrong. BookKeeper's count of stored events agreed on every load machine that finished it. Our time
  limit ended the others first: those of sets A and F, and four more.

## How far to trust it

**The boxes differed, and the host was busy.** One core's SHA-256 ran at 1,050 to 1,630 MiB/s. In a step, the host took up
to 35% of one server's time and 36% of one load machine's. The floor itself missed the limit at 20,000/s in two sets, and
at 40,000 in all. So the CPU figures are steady, but the capacities are rough, and a p99 can be one slow box.

**BookKeeper's tails above 20,000/s, and its most served, undersell it.** Its load fell behind its schedule, by 40 to 120 ms
at 40,000/s and by up to seconds beyond.

- One cause was ours. The caller of an add sends the five copies, and we called from one thread. We found that during the
  runs, and gave it four. In set G that took the most served from 46,000 to 65,000, and p99 at 40,000 from 68 to 17 ms.
  Sets A and F ran again with four, on load machines that were losing up to a third of their time, and did no better than
  the rest. The other four sets have only the one-thread runs.
- Some lag remained. The warm-up step at 40,000 mostly had a far better tail than the same rate later. We suspect that the
  load's heap, which started at 2 GB in these runs and not the default 6, was growing into untouched memory. We did not
  show it.

**The floor's tails are pessimistic too.** Its percentiles are those of its worst load machine, where the others' are merged,
and the next step's JVM started during each step's last second. Its last step in each set left no report.

**What went wrong.** BookKeeper's first loads were ready 7 to 13 s after the agreed start, and refused to run. A botched
restart then ran two systems at once in some sets. We discarded those steps, kept the turns that had not overlapped
(Hawser in A and F, 0.1.0 in B, the floor in E, the outside driver in G), and ran the rest afresh with fewer rates.

## The rig

`bench/bookkeeper` is in the repository, and [its method](../bench/README.md#beside-bookkeeper-on-separate-machines) is
with the other benchmarks.

| Option for the load | For | Against |
|---|---|---|
| Extend the Kafka rig's own generator | Nothing in the build | A second copy of the arrivals, percentiles and limit, with no merging across machines |
| Reach into `lab`'s package from `bench/` | No new public type | Nothing compiles it, so it would rot unseen |
| **A small `Peer` interface in `lab`** | One generator, clock and report for all three systems, under test; `bench merge` adds up the machines | Two public types in `lab` |

The Kafka rig now uses it too. That changed Kafka's load from a thread for each producer to one thread for all, and
[its figures](peers.md) have not been measured again since.

The settings are those that the outside driver had arrived at: the V2 protocol, no throttle, one connection to each
bookie, a 1 ms group wait, appends on the I/O threads, and entry logs written directly. Each is in `bench/peers` with its
reason. The journal and the entry logs share one disk here, where BookKeeper's makers advise two.

**Does it agree with the outside driver?** A seventh set, G, ran both. At 20,000 and 40,000/s the outside driver gave 227 + 284
and 139 + 189 µs, and this rig 232 + 248 and 139 + 154. Its latencies were no worse. The outside driver's step at 80,000
was cut off, so their highest rates were not compared.

**Tuning it further failed.** `journalFlushWhenQueueEmpty=true` and ZGC on the bookies each changed the CPU by 2% or less,
and the tails by no more than the noise, in one run each. We kept neither. More load machines are the thing to try.

## Every run

A cell is thousands offered a second: p50 / p99 / the worst 5 s window's p99, in ms (servers' + clients' CPU, in µs an append).
Bold is within the limit. "Steal" is the most that the host took in a step from one server; and from one load machine.

### Set A, flat

| In order | Steal, % | Warm-up step | Steps |
|---|---|---|---|
| Hawser | 15; 12 | 30: 19 / 114 / 130 (237 + 75) | **10: 11 / 23 / 24 (557 + 140)**<br>20: 13 / 37 / 44 (333 + 90)<br>30: 16 / 46 / 53 (230 + 69)<br>40: 29 / 254 / 281 (200 + 58)<br>60: served 48, 20% failed (172 + 61)<br>80: served 49, 38% failed (164 + 67)<br>100: served 44, 56% failed (191 + 69) |
| 0.1.0 | 5; 6 | 20: 12 / 51 / 56 (360 + 88) | **10: 8.6 / 15 / 16 (552 + 115)**<br>20: 11 / 27 / 29 (332 + 80)<br>40: served 37, 6% failed (228 + 62) |
| Floor | 9; 17 | **30: 8.1 / 20 / 21 (131 + 56)** | 20: 6.8 / 150 / 173 (179 + 78)<br>30: 11 / 73 / 101 (122 + 60)<br>40: 10 / 84 / 116 (94 + 45)<br>60: 23 / 147 / 175 (67 + 32)<br>80: 36 / 213 / 222 (51 + 28) |
| BookKeeper, cut short | 4; 36 | 40: 8.8 / 130 / 138 (144 + 179) |  |
| BookKeeper, 4 senders | 11; 31 | 40: 9.2 / 250 / 276 (146 + 213) | **20: 7.0 / 18 / 19 (248 + 305)**<br>40: served 36, p99 1278 (160 + 225)<br>60: served 44, 5% failed (134 + 245)<br>80: served 50, 11% failed (123 + 242) |

### Set B, flat

| In order | Steal, % | Warm-up step | Steps |
|---|---|---|---|
| 0.1.0 | 22; 4 | 20: 19 / 126 / 130 (341 + 95) | 10: 9.9 / 35 / 39 (553 + 121)<br>20: 12 / 62 / 74 (331 + 88)<br>40: served 35, 12% failed (241 + 68) |
| BookKeeper | 13; 13 | **40: 5.9 / 14 / 16 (143 + 193)** | **20: 4.5 / 9.2 / 9.5 (253 + 275)**<br>40: 5.5 / 38 / 66 (141 + 196)<br>60: 16 / 469 / 481 (103 + 172)<br>80: served 68, p99 1991 (95 + 170)<br>100: served 75, 8% failed (87 + 169) |
| Hawser | 35; 6 | 30: 11 / 59 / 80 (211 + 73) | **10: 8.4 / 23 / 24 (500 + 108)**<br>20: 15 / 144 / 201 (326 + 86), 819 elections<br>30: 18 / 301 / 354 (231 + 70), 1,725 elections<br>40: served 39, 2% failed (198 + 61), 475 elections<br>60: served 48, 19% failed (167 + 60)<br>80: served 51, 36% failed (156 + 63) |
| Floor | 16; 7 | 30: 9.9 / 30 / 34 (128 + 60) | **20: 7.8 / 22 / 24 (161 + 84)**<br>30: 13 / 29 / 31 (111 + 56)<br>40: 12 / 50 / 58 (91 + 44)<br>60: 18 / 744 / 759 (64 + 29)<br>80: served 80, 1% failed (48 + 22) |

### Set C, flat

| In order | Steal, % | Warm-up step | Steps |
|---|---|---|---|
| Floor | 7; 13 | **30: 9.5 / 20 / 21 (129 + 83)** | **20: 7.9 / 16 / 16 (175 + 111)**<br>40: 9.4 / 41 / 64 (92 + 61) |
| BookKeeper | 9; 22 | **40: 5.8 / 17 / 18 (140 + 208)** | **20: 4.8 / 13 / 13 (241 + 310)**<br>40: 7.1 / 74 / 94 (132 + 210)<br>60: served 56, p99 668 (112 + 189)<br>80: served 62, p99 2785 (105 + 192) |
| Hawser | 13; 28 | 30: 12 / 43 / 53 (208 + 82) | **10: 8.6 / 20 / 22 (454 + 156)**<br>20: 11 / 29 / 34 (315 + 98)<br>40: 21 / 157 / 180 (188 + 66)<br>60: served 51, 15% failed (167 + 62) |
| 0.1.0 | 7; 12 | 20: 11 / 68 / 78 (342 + 104) | 20: 13 / 40 / 44 (349 + 99)<br>40: served 32, 19% failed (300 + 87) |

### Set D, skewed

| In order | Steal, % | Warm-up step | Steps |
|---|---|---|---|
| BookKeeper | 11; 35 | **40: 6.6 / 22 / 22 (148 + 187)** | 20: 5.2 / 26 / 43 (263 + 283)<br>40: 5.9 / 44 / 61 (143 + 197)<br>60: served 57, p99 565 (115 + 178)<br>80: served 67, p99 1737 (98 + 170) |
| Floor | 12; 14 | 30: 11 / 37 / 39 (121 + 55) | **20: 8.4 / 21 / 22 (170 + 90)**<br>40: 9.7 / 147 / 160 (93 + 48) |
| 0.1.0 | 9; 10 | 20: 13 / 121 / 161 (356 + 95) | 20: 13 / 40 / 43 (345 + 90)<br>40: served 34, 13% failed (249 + 70) |
| Hawser | 8; 19 | 30: 13 / 88 / 103 (224 + 76) | **10: 8.3 / 15 / 17 (519 + 128)**<br>**20: 9.8 / 21 / 23 (304 + 90)**<br>40: 18 / 303 / 483 (193 + 63), 1,249 elections<br>60: served 50, 17% failed (173 + 57), 1,244 elections |

### Set E, skewed

| In order | Steal, % | Warm-up step | Steps |
|---|---|---|---|
| Floor | 5; 26 | 30: 12 / 32 / 35 (132 + 81) | 20: 8.6 / 72 / 89 (177 + 104)<br>30: 8.0 / 100 / 133 (116 + 68)<br>40: 8.8 / 122 / 147 (90 + 50)<br>60: 15 / 107 / 116 (64 + 35)<br>80: 22 / 152 / 171 (48 + 28) |
| Hawser, cut short | 5; 6 | 30: 12 / 53 / 72 (213 + 77) | **10: 8.0 / 14 / 14 (455 + 133)**<br>20: 10 / 28 / 31 (295 + 92) |
| Hawser | 22; 34 | 30: 16 / 74 / 89 (221 + 78) | 10: 11 / 33 / 36 (488 + 141)<br>20: 11 / 28 / 32 (297 + 92)<br>30: 14 / 48 / 62 (215 + 71)<br>40: 19 / 74 / 122 (191 + 61)<br>60: served 56, 6% failed (146 + 50)<br>80: served 61, 23% failed (137 + 53) |
| BookKeeper | 10; 31 | 40: 7.7 / 26 / 27 (135 + 200) | **20: 5.8 / 18 / 19 (237 + 301)**<br>40: 6.8 / 45 / 70 (134 + 195)<br>60: served 57, p99 487 (108 + 177)<br>80: served 73, p99 1253 (89 + 158)<br>100: served 59, p99 6750 (117 + 225) |
| 0.1.0 | 7; 25 | 20: 10 / 28 / 32 (315 + 99) | **10: 9.2 / 19 / 20 (495 + 154)**<br>20: 10 / 26 / 27 (298 + 97)<br>40: served 38, 4% failed (205 + 66) |

### Set F, skewed

| In order | Steal, % | Warm-up step | Steps |
|---|---|---|---|
| Hawser | 17; 34 | 30: 17 / 82 / 102 (229 + 78) | 10: 12 / 26 / 26 (545 + 142)<br>20: 13 / 37 / 46 (321 + 94)<br>30: 16 / 92 / 134 (224 + 76)<br>40: 22 / 207 / 234 (194 + 62)<br>60: served 51, 15% failed (153 + 57)<br>80: served 55, 31% failed (143 + 58)<br>100: served 51, 49% failed (153 + 57) |
| Floor | 8; 21 | **30: 7.9 / 21 / 23 (130 + 58)** | **20: 7.9 / 17 / 17 (176 + 93)**<br>30: 8.5 / 30 / 66 (121 + 70)<br>40: 8.4 / 32 / 37 (94 + 48)<br>60: 20 / 150 / 197 (64 + 30)<br>80: 34 / 324 / 362 (50 + 25) |
| 0.1.0 | 9; 20 | 20: 15 / 46 / 52 (347 + 94) | **10: 11 / 22 / 23 (556 + 143)**<br>20: 14 / 40 / 50 (333 + 91)<br>40: served 37, 6% failed (220 + 64) |
| BookKeeper, cut short | 13; 18 | 40: 8.0 / 23 / 27 (143 + 193) |  |
| BookKeeper, 4 senders | 16; 33 | 40: 10 / 38 / 46 (142 + 217) | **20: 8.0 / 22 / 24 (233 + 324)**<br>40: 8.8 / 77 / 103 (140 + 224)<br>60: 13 / 122 / 151 (103 + 186)<br>80: served 66, 1% failed (91 + 204)<br>100: served 64, 6% failed (79 + 253) |

### Set G, skewed, three load machines

| In order | Steal, % | Warm-up step | Steps |
|---|---|---|---|
| Outside driver | 21; 19 | 40: 15 / 57 / 62 (246 + 226) | 20: 8.3 / 26 / 33 (227 + 284)<br>40: 12 / 76 / 80 (139 + 189) |
| BookKeeper | 6; 12 | **40: 6.4 / 14 / 15 (140 + 172)** | 20: 4.5 / 20 / 37 (246 + 249)<br>40: 6.1 / 68 / 79 (139 + 175)<br>80: served 46, 4% failed (126 + 208) |
| Flush when empty | 14; 13 | **40: 5.6 / 20 / 22 (140 + 179)** | **20: 4.6 / 13 / 17 (248 + 250)**<br>40: 6.8 / 65 / 88 (139 + 185)<br>80: served 51, p99 5538 (117 + 187) |
| ZGC bookies | 21; 12 | 40: 8.2 / 46 / 52 (139 + 171) | 20: 4.9 / 15 / 20 (251 + 249) |
| BookKeeper, 4 senders | 15; 3 | **40: 5.4 / 12 / 12 (144 + 164)** | 20: 4.1 / 21 / 44 (232 + 248)<br>40: 6.2 / 17 / 26 (139 + 154)<br>80: served 65, 2% failed (84 + 160) |
