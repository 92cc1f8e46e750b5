# What stops a node of four cores

**Problem.** Five four-core servers [stopped at 50,000 appends a second](beside-bookkeeper.md) with a fifth of each box idle, and no thread
seemed full. Their tail had spikes of seconds that nobody had traced. Failover and overload missed their targets.

**Result.** The causes are traced, and some spikes are gone. Capacity has not risen, and [BookKeeper is still ahead](#beside-bookkeeper-again).

## Method

Five four-core virtual machines, 4,096 shards, flat tenants, no reads. Each thread's running time and wait for a core came from
`/proc/PID/task/*/schedstat`, and a throwaway build timed each hand-off. One box was 2.5 times as fast as another, and in one hour the same
boxes' CPU for an append rose by a third. **A row is one run,** so trust only large differences. Times are in ms.

## The loop is full

At 40,000 a second:

| | The slowest box | The other four |
|---|---|---|
| Idle, % | 17 to 21 | 27 to 43 |
| The loop runs, % of a core | 60 to 65 | 37 to 57 |
| The loop waits for a core, % | 28 to 33 | 7 to 18 |
| A frame's wait for the loop, p50 / p99 | 15 to 27 / 74 to 90 | under 1 / 2 to 11 |
| From proposal to commit, p50 / p99 | 31 to 37 / 107 | 9 to 11 / 18 to 37 |

**Wrong guess: that no thread is full.** We had counted only the time that the loop runs. Linux leaves it waiting behind the links, the tunnel and the
kernel's workers while other cores idle. A fifth of the appends are led by that box, so it sets the p99. BookKeeper's client takes any three acks of five,
and its slowest box delays nothing. The disk is no limit: a write and a sync take under 1 ms each at the median.

Three quarters of the loop's time is spent [on each entry](per-entry-cost.md), whoever leads it. Nothing that we tried on its scheduling helped:

| Tried | Result |
|---|---|
| The ordinary scheduling class, not the batch one | No difference, in alternating spells |
| A lower priority for the link, network and store threads | The loop waited 17 to 26%, against 19 to 34. The tail was the same. |
| A core kept for the loop | It waited 18%, against 26. The tail was no better. |
| A pause between flushes that grows to 7 ms as idle time falls | Up to 8 points more idle time, but a median of 27 against the last release's 18, and no better tail |
| One network and one link thread, not two of each; one for both | 8% and 13% less CPU at 30,000, and a p99 of 110 and 105 against 285. Left out until it is measured with reads and HTTPS, which run on those threads. |
| Counting the loop's spare time as a node's room | Not told apart from the noise. Left out, since nodes that share a machine would then move shards. |
| ZGC | A p99 of 1,589 at 30,000, and 115 elections |

What is left is to make an entry cheaper on the loop, or to have two loops. All figures here are from before `00bf7499`, which [takes a block in passes](per-entry-cost.md).

## The spike at 131,072 entries is the compiler

There the first index file is written. Its first lookups met uninitialised classes and branches never seen, in code that nearly everything had inlined, down to
`Unsafe.convEndian`. The JVM's log showed that code thrown away, and two compiler threads then took up to 1.7 of the four cores.

| The worst second's p99 while a new cluster takes 30,000 a second | |
|---|---|
| Before, in two runs | 1,044; 892 with rare branches compiled |
| Every class initialised at the start (`EagerClasses`) | 1,441 |
| And rare branches compiled, with the heap touched first | 1,654 |
| And small units of compilation, at a low priority, in five runs | 602, 257, 123, 462, 495 |
| The same in the comparison below, as the p99 of 12 s: two sets; the slowest set | 33 to 317; 872 and 1,057. The last release had 56 to 389; 204 and refusals. |

So only the last step shows a gain. It was not measured without the others, and on the slowest boxes a spike remains. The traps that `EagerClasses` prevents were seen, and it replaces a list that missed the store.
The flags cost nothing that we could measure: 268 µs against 265 with the JVM's trap limit at 1, and 231 against 229 with its inlining. We saw no separate spike at
1.5 million entries. The first merge falls a little before that, and it too discarded code.

## The collector

| Young pauses | |
|---|---|
| A memtable's new stream names in a tree of arrays | 20 to 49 |
| In one flat array | mostly 5 to 15 |
| The first two of a heap that was not touched at the start; that was | 75 to 145; 24 to 81 |

The heap used to shrink to 608 MB at its first marking, and was then collected every 0.8 s. It now keeps its size. The same flag is not enough under overload, where the
queue of appends is copied by each collection: the collector then took up to 0.8 of a core.

## Failover

After a kill, at 15,000 a second:

| Step | Took |
|---|---|
| Until the peers see the sockets close | 95 to 205 |
| 820 elections, 205 on each node at once | 85 to 160; 380 on the slowest box |
| The terms' first entries, and the clients' search | about 100 |

**Linux frees a process's pages before it closes its sockets.** In a test program 512 MiB took 48 to 69 ms in small pages, and 3 to 5 in huge ones, so the log's
tail is now in huge pages. On a node with mapped index files the step went from 157 to 205 ms to 88 to 139, in one run each. It is the larger part of the target of 150 by itself.
A silent node costs 400 or 600 ms of patience in its place, and then the same elections. **Not tried:** electing first for the shards that have an append waiting.

A leader that was behind gave up each hand-over after 300 ms, before it had read the acks, and tried the same shards again for ten seconds. It now waits 1.2 s.

The slowest append, which is a little more than the stall. No call failed. The slower boxes ran builds from the middle of this work. A node cut off from its peers was not measured again.

| Fault | Target | Four cores, 15,000 a second | One core, 2,083 with reads |
|---|---|---|---|
| Killed | 150 | 352, 288; on slower boxes 403 to 593 | 141, 156, 201, 220, 153 |
| Frozen | 600 | 585; on slower boxes 667 to 1,515 | 765, 409 |
| Stopped half of the time: p99 of the first three seconds | 25 after 1 s | 149, 59, 16 | 165, 68, 48; 92, 58, 55, from about 40 with no fault |
| A killed node returns | | 385; on slower boxes 301 to 552 | |

A slow one-core node once gave seven shards of twelve to a peer that was full, and the p99 was 83, 189 and 142. It now passes over an heir that is short of room.

## Overload

Ten seconds of overload on top of a steady load. Served counts the appends of those seconds that were acknowledged, however late. **Every target is missed** in some run.

| | Offered | Served | Refusals, p50 / p99 | Elections | The steady load's p99 in the third second after |
|---|---|---|---|---|---|
| Four cores, flat, which serve 59,000 at most | 120,000, twice | 50,000; 45,000 | 10 / 1,081; 15 / 3,260 | 0; 237 | 60; 73 |
| One core, skewed | 35,000 to 40,000, six times | 15,000 to 19,000 | 1 to 31 / 5,600 to 7,800 | 0 | 53 to 622 |

- **The late refusals are those of appends that had been let in.** Overload cannot be told from a burst for two seconds, so all of that is queued. As the node then spends
  its time on refusing, it serves less, and part of the queue reaches the age of 5 s. Under skew that is the heavy tenants' part. Once the queue had drained, a four-core node
  refused within 45 to 61 at the p99. Meeting 100 means absorbing less than the seconds of work that a burst is [promised now](one-admission.md).
- **The elections came from the collector.** The queue outgrew the heap that had been touched, and the pauses in which it grew took 202 to 753. A larger first heap,
  or a queue outside the heap, should end that. Neither was tried under overload.
- **The second design failed** (`00e4bc0f`): a client began to shed as soon as a node was slow to refuse. On one core the node's part of the refusals fell from
  about 55% to 35%, but neither the rate nor the p99 was better. And one tenant's quota could then have had its neighbours refused. Five of the six one-core runs had it.

**A flood beside neighbours at four fifths of capacity** delayed them past the bound of 15 in the queue's model. It had its least window and an eighth of the queue that it was itself
lengthening. A tenant with a standing backlog now has the larger of the two, and gives up half of its least window while the quickest commit is measured again. The model's neighbours wait at most 15.

`bench/press/run` was run only on eight cores, for six nodes and both tenants, which is too few: with no pressure the neighbour's p99 was already 39. No node crashed.
The neighbour had failed calls in 7 scenarios of 29, and 1,484 of them beside HTTP appends. That needs a run on a large machine.

## Beside BookKeeper again

Three sets, each of five four-core servers and three eight-core load machines, ran `4edb28c2`, the last release `48d06e0`, the floor and BookKeeper in turn, flat and skewed.
The floor has only a flat load. Each began on an empty disk, and warmed for 12 to 25 s at 30,000 a second. A step had 1 to 3 s of warm-up and 6 to 8 measured.
One JVM on each load machine ran all steps, except the floor's. Set A's boxes were the slowest. [Another entry](figures-of-earlier-builds.md#separate-servers) has the summary.

- **BookKeeper's capacity is 40,000 to 60,000,** not the 20,000 that we [found before](beside-bookkeeper.md) on busier hosts. Ours is 20,000 at best.
- **The floor missed the limit at 40,000 in every set.** It too has a leader that each append must pass.
- **This build and the last release cost the same CPU.** This one refuses less at 60,000, and makes appends wait instead.
- **44 cores divided to suit Hawser,** as five eight-core servers and one four-core load machine, in one run: 30,000 within the limit; 40,000 at a p99 of 25, with a
  worst window of 26; and 60,000 at 676. That is not twice BookKeeper's either.
- BookKeeper's first turn in each set began late, and was run again at the end. Our time limit ended its loads before they counted the stored events. The floor's step at 90,000 left no report.

A cell is thousands offered a second: p50 / p99 / the worst window's p99 (servers' + clients' CPU, in µs an append). Bold is within the limit.

| Set | System | Steps |
|---|---|---|
| A, flat | This build | 10: 11.1 / 26 / 26 (651 + 145); 20: 13.6 / 44 / 52 (362 + 84); 40: 53.5 / 309 / 319 (209 + 59); 60: served 44, 18% failed (199 + 71); 90: served 30, 61% failed (297 + 121) |
| A, flat | `48d06e0` | 10: 13.0 / 37 / 38 (665 + 146); 20: 13.6 / 38 / 41 (344 + 86); 40: 28.8 / 232 / 257 (201 + 57); 60: served 45, 23% failed (183 + 62); 90: served 45, 49% failed (192 + 60) |
| A, flat | BookKeeper | **20: 4.4 / 10 / 10 (254 + 256)**; **40: 6.3 / 16 / 17 (148 + 189)**; 60: 9.9 / 27 / 29 (112 + 150); 90: 165.9 / 1163 / 1163, served 79 (87 + 141) |
| A, flat | Floor | 20: 8.1 / 48 / 56 (174); 40: 10.0 / 56 / 66 (96); 60: 16.2 / 155 / 158 (68) |
| A, skewed | This build | 10: 10.4 / 27 / 27 (614 + 133); 20: 14.5 / 50 / 51 (358 + 84); 40: 36.1 / 381 / 387 (199 + 57); 60: served 44, 16% failed (195 + 73); 90: served 45, 36% failed (185 + 71) |
| A, skewed | `48d06e0` | **10: 9.3 / 23 / 23 (603 + 125)**; 20: 12.0 / 43 / 42 (351 + 83); 40: 35.1 / 422 / 461, a few failed (205 + 55); 60: served 48, 19% failed (175 + 59); 90: served 44, 49% failed (187 + 55) |
| A, skewed | BookKeeper | **20: 4.9 / 12 / 13 (245 + 266)**; **40: 6.5 / 18 / 18 (148 + 179)**; 60: 10.4 / 32 / 37 (116 + 142); 90: 26.2 / 261 / 289 (78 + 121) |
| B, flat | This build | **10: 8.5 / 17 / 17 (516 + 139)**; **20: 9.6 / 19 / 21 (318 + 89)**; 40: 16.8 / 62 / 77 (195 + 56); 60: 63.2 / 352 / 389 (148 + 45); 90: served 59, 25% failed (162 + 55) |
| B, flat | `48d06e0` | **10: 8.3 / 18 / 18 (507 + 114)**; 20: 10.5 / 29 / 29 (323 + 80); 40: 16.5 / 88 / 105 (188 + 53); 60: served 55, 8% failed (145 + 47); 90: served 55, 37% failed (148 + 47) |
| B, flat | BookKeeper | **20: 4.9 / 14 / 14 (218 + 264)**; **40: 5.1 / 12 / 12 (138 + 169)**; 60: 6.5 / 19 / 25 (101 + 134); 90: 62.5 / 224 / 240, served 87 (75 + 119) |
| B, flat | Floor | 20: 5.8 / 77 / 93 (183); 40: 6.8 / 149 / 163 (93); 60: 9.8 / 56 / 58 (67) |
| B, skewed | This build | **10: 9.3 / 17 / 17 (545 + 139)**; 20: 10.1 / 25 / 26 (326 + 83); 40: 17.5 / 107 / 115 (189 + 53); 60: 40.7 / 537 / 549 (143 + 41); 90: served 60, 19% failed (157 + 56) |
| B, skewed | `48d06e0` | **10: 8.3 / 23 / 24 (495 + 126)**; 20: 9.3 / 24 / 25 (311 + 83); 40: 15.6 / 142 / 157 (196 + 50); 60: served 56, 6% failed (145 + 43); 90: served 58, 35% failed (153 + 39) |
| B, skewed | BookKeeper | **20: 4.0 / 8 / 8 (236 + 249)**; **40: 4.8 / 9 / 10 (136 + 173)**; 60: 7.3 / 23 / 25 (106 + 140); 90: 227.3 / 1933 / 1950, served 73 (78 + 150) |
| C, flat | This build | **10: 7.7 / 14 / 15 (502 + 136)**; **20: 9.3 / 24 / 25 (327 + 93)**; 40: 16.1 / 301 / 311 (195 + 61); 60: served 56, 4% failed (154 + 51); 90: served 51, 23% failed (198 + 87), 156 elections |
| C, flat | `48d06e0` | **10: 7.8 / 12 / 12 (519 + 125)**; 20: 8.4 / 23 / 25 (312 + 88); 40: 14.9 / 80 / 95 (189 + 56); 60: served 55, 7% failed (151 + 50); 90: served 56, 37% failed (161 + 49) |
| C, flat | BookKeeper | **20: 4.2 / 10 / 11 (237 + 293)**; **40: 4.5 / 10 / 10 (137 + 185)**; **60: 6.1 / 20 / 25 (106 + 161)**; 90: 14.4 / 175 / 184 (76 + 122) |
| C, flat | Floor | **20: 6.2 / 15 / 17 (178)**; 40: 7.6 / 28 / 31 (95); 60: 11.0 / 128 / 132 (67) |
| C, skewed | This build | **10: 8.3 / 15 / 15 (538 + 144)**; **20: 9.3 / 20 / 22 (323 + 95)**; 40: 15.2 / 643 / 655 (187 + 61); 60: 76.8 / 3506 / 4588, served 55 (146 + 56); 90: served 56, 26% failed (155 + 54) |
| C, skewed | `48d06e0` | **10: 8.7 / 16 / 16 (536 + 129)**; 20: 9.4 / 29 / 28 (308 + 88); 40: 14.6 / 268 / 276 (189 + 55); 60: served 55, 7% failed (138 + 49); 90: served 57, 35% failed (149 + 50) |
| C, skewed | BookKeeper | **20: 4.0 / 11 / 12 (229 + 283)**; **40: 5.2 / 13 / 17 (139 + 197)**; **60: 6.8 / 22 / 25 (107 + 151)**; 90: 17.5 / 733 / 758, served 82 (78 + 133) |
