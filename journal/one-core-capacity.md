# What stalled one-core nodes, and what ends their capacity

**Problem.** In [each run of level 4](runs-of-level-4.md#one-core-for-each-node), five one-core nodes stalled for 0.5 to 3.8 s and handed over about 820 shards, which is all of one node's.
They also held no more than `dd38d47e`.

**Method.** 4,096 shards, 40,000 tenants, 2 KB events, no reads, and files in memory. CPU is µs of five nodes for an append. Unless stated, a figure is from one run on a shared AMD EPYC.

## The stall

A profile with timestamps caught two stalls, of 1.2 and 0.5 s. In each, one node's [survey of positions](position-lag.md) took 0.7 s of CPU in one piece, beside an equal share for the loop.
Each node surveys at its own time, so it can look slower than its peers, and then [gives up its shards](leader-score.md).

**Wrong guess: that discarded code began it.** The lookups' code was discarded only after a stall had made clients retry. Even in a failover, code that was not fully compiled took 7% of the samples, against 3% before it.

| Change | Effect |
|---|---|
| The survey runs in slices, under the budget (`8cdaa624`) | No hand-over in the 19 loads below. Those have the other changes too. |
| A memtable's names are ordered in flat trees, not a `TreeSet` | Not priced apart. The two collections during a survey had taken 19 and 38 ms, not 6. Linking a whole memtable still takes about 10 ms. |
| Catch blocks are compiled from the start, and three rare paths are methods of their own | After pauses of 0.3 and 0.8 s, the lookups and the timing of requests were no longer discarded. `Appends.isRepeat` still was. It was split afterwards, and that was not checked again. |

At 28,000 a second, a busy neighbour for 1.5 s, or a pause of 0.3 or 0.8 s, now costs two seconds with a p99 over 200 ms. With only the first two changes, the longer pause cost seven, and 3,196 refusals.
The machine was busier then. A first failover still discards `Inbox.receive` and `Follower.tick`.

**The rig has stalls of its own.** When the log reaches memory that the virtual machine has not touched, the kernel's share of each core rises by about 20 points.

## The pause between flushes

A node that a host had once throttled stretched its pause to 20 ms, for ten minutes. That rule was made for a few thousand entries a second. These alternated every 3 s, at 33,000:

| Pause | p50, ms | The median second's p99 | CPU |
|---|---|---|---|
| By that rule | 29 | 49 | 104 |
| 5 ms | 11.5 | 25 | 118 |
| 3.5 ms | 8.4 | 28 | 123 |

A pause now grows only until it gathers 150 entries, unless no room is left. On a quiet machine, 3.5, 5 and 7 ms gave the same p99, and medians of 9.5, 11.7 and 14.9.

## The compiler

`cluster start` lacked the launcher's limits on inlining, so the benchmark's nodes were not set up as real ones are. Side by side, the limits cut a node's compiling from 18 s to 11, and cost its loop 2 to 3%.
Both now read one file. `dd38d47e`'s benchmark has the same flaw, so some of the gain below is the rig's alone.

## Capacity

`bench/one-core` ran in turn on two machines that ran nothing else: old, new, old on one, and new, old, new on the other. The new build had these changes, and not erasure.
Each cell has the worst window's p99 in ms, flat / skewed, for the three runs. The limit is 25.

| Thousands a second | `dd38d47e` | New |
|---|---|---|
| 25 | 124 / 109; 33 / 48; 25 / 27 | 17 / 15; then not run |
| 30 | 113 / 381; 88 / 668; 46 / 29 | 16 / 17; 17 / 16; 22 / 17 |
| 35 | 197 / refused; refused; not run | 22 / 150; 18 / 18; 20 / 26 |
| 40 | not run | 1,081 / not run; 32 / 22; 46 / 28 |
| CPU at 30, flat | 137; 139; 123 | 101; 101; 114 |

So the new build holds 30,000 in every run, and 35,000 in one. The old one did worse than [on other days](runs-of-level-4.md#one-core-for-each-node), when it held 25,000. Only the second machine's memory was touched beforehand.
**Twice the capacity is missed, and so is 0.6 of the CPU.**

These loads last 11 s. Over a minute or more the index has more files and deeper merges. Then 45,000 filled the cores, with two clusters on the machine. With four, 33,000 had a p99 of 25 to 30 in the median second.
So the tail ends capacity first, and the CPU soon after. In a trace of the scheduler, most long cycles held a slice of 3 to 6 ms for the compiler, the index's files or the collector.

## The account

One profile each. The prototype flushed every 3.6 ms at a lower rate on a busier host, which inflates its first rows. At 50,000 it took 67 in all.

| Stage | One core, 33,000 | The prototype, 25,000 | Five nodes on 32 cores, 100,000 |
|---|---|---|---|
| Signatures | 5.8 | 15.6 | 4.0 |
| Sleeping and waking | 3.5 | 14.3 | 9.3 |
| Sockets | 6.7 | 22.8 | 8.8 |
| TLS, Netty and framing | 12.1 | 19.8 | 21.3 |
| SHA-256 | 16.4 | 16.3 | 13.4 |
| Writing the log | 10.9 | 11.2 | 7.8 |
| **Index** | 14.3 | 3.1 | 12.2 |
| **Take, ack and commit** | 10.4 | 5.9 for these four | 12.4 |
| **The leader** | 9.9 | | 10.9 |
| **Records and catalog** | 7.2 | | 8.9 |
| **Decoding and the gate** | 4.8 | | 7.4 |
| Ticks, the survey and the rest | 4.2 | 0.8 | 2.8 |
| Compiler; collector | 3.7; 0.6 | 2.0; 0.1 | 7.2; 0.3 |
| All | 110 | 112 | 127 |

The bold rows take 47 µs against 9, and are the gap. Their largest single part is the lookups' filters, at 3. Large nodes add about 15 µs, in waking and in TLS and its copies.
Their run had 2,460 hand-overs, with a profiler on two nodes and fewer threads on two others.

## What gained nothing

| Tried | Result |
|---|---|
| Index files written in steps an eighth as long (`dbc26387`, taken out) | It seemed to help on the shared machine. Side by side on a quiet one: the same p99, and 3 µs more. |
| Writing and merging 1.25 words for each that is added, not 2 | The thread's busiest 3 s took 16% of the core, not 18. The same p99. |
| Short scheduler slices for the loop, or for the background; `SCHED_IDLE` for the compiler; yielding to the log's writer | A p99 of 21 to 29 against 28, which is near the spread of equal settings. Short slices for the loop were the best. |
| Sending before the sync | The same p99 |
| No `SCHED_BATCH` on one core | The same. Local clusters now follow the launcher in this too. |
| Huge pages for `malloc`; a young generation of 16 MB; prefetching further for allocations | Within 2% |
| Trap limits of 1 | 4% less on the loop. Left, [for failover's sake](leader-path.md#the-compilers-trap-limits). |
| On 32 cores, two network threads and not four | 116 against 118 |
| On 32 cores, a pause of 3.6 ms and not 2.4 | 106 against 117 without the compiler, for 2.6 ms more at the median. Left, since a short node already stretches so. |

**Not mended.** A large merge ends by unmapping and deleting eight files, on all replicas at once. One such second had a p99 of 315 ms.
