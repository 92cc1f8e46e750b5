# What a full node pays for each entry

The index, taking and acking, the leader, the gate and the log's records cost about nine times what a bare Java path pays. We set out to halve
each, and to reach 75 µs an append at 100,000 a second. **We missed.** The index fell by a third, which is 2% of the whole, and nothing
else is in the product. Capacity and the cost at 100,000 a second were not measured again.

## The account

Five nodes, each pinned to one core of an eight-core virtual machine, with 4,096 shards, flat tenants, 2 KB events, no reads and
files in memory. Different builds ran on different nodes of one cluster, since machines and minutes differ by more than the changes do.
Figures are async-profiler's shares, scaled to µs of five such nodes for an append. This is one run, at 12,000 a second after 85 s of warm-up.
It is too short for the index to merge any files, and one node's total differed from its twin's by up to 5%.

| Stage | Before, two nodes | With the index's changes, one | With the [two unmerged changes](#built-and-not-merged) too, two |
|---|---|---|---|
| Index: writing files | 7.9 | 4.9 | 5.4 |
| Index: lookups | 4.8 | 3.3 | 3.4 |
| Index: adding | 3.4 | 2.4 | 2.5 |
| Take, ack and commit | 26.2 | 27.3 | 24.4 |
| Log records and catalog | 17.2 | 16.1 | 15.2 |
| The leader | 12.9 | 14.7 | 13.1 |
| The gate | 9.3 | 8.9 | 8.4 |
| The directory, mostly finding tenants | 6.7 | 7.6 | 4.9 |
| Signatures, SHA-256 and TLS | 43.4 | 45.1 | 43.8 |
| Sockets and framing | 50.8 | 51.2 | 50.4 |
| Writing the log | 54.6 | 55.1 | 54.1 |
| The rest | 19.7 | 20.6 | 21.5 |
| All | 257 | 257 | 247 |

The first column also lacks a quarter of an hour of other changes. Writing the log is inflated, probably because this machine gives freed
memory back to its host, so that every page of a file in memory is touched for the first time. Over half of writing the index's files is the same.

The hot lines are first reads of fields. One cache miss on each replica is about 1 µs in this table, and by our count of the code a follower reads some
sixty cold lines for an entry, in four visits: taking it, its sync, and two acks. Payloads empty the cache between visits.

## The index

No format changed, so an upgrade rebuilds nothing.

| Change | Before | After | Run |
|---|---|---|---|
| A radix sort, rows fetched 64 at a time, merges that read whole groups, and parity by lines, not columns | 12.7 | 7.9 | 18,000 a second, overloaded, with merges; without the system calls that write rows |
| An add reads its four hash cells before it fills any | 4.7 | 3.3 | 13,000 a second |
| A lookup reads every file's bucket before it searches any | 3.5 | 3.0 | the same |

## Reading ahead failed again

Commit `7aea514c` had each replica list its twenty or so objects, and read a block's replicas in flat passes before each visit.
Taking and acking went from 32.3 to 35.6, records from 20.5 to 16.1, and the whole from 304 to 309. On nodes with several threads it was the same.
Reading a block's tenants ahead, step by step, took the directory from 8.5 to 6.6.

**Wrong guess.** [A pointer chase](cache-misses.md) says that overlapped misses cost 8 ns each, so we expected to hide most of the stage. Four overlapped
reads of hash cells took 430 ns. We suspect nested page walks, which overlap poorly, but the machine has no counters to show it. Touch fewer lines instead.

## Built, and not merged

Both passed 540 new seeds of the simulator: plain, hostile, with a thief and with clients. The first outdates eight planted bugs, which were not remade,
and neither has tests of its own.

| Change | Gain, in four runs |
|---|---|
| A block notes its sync and its acks, and visits its replicas once, when they can commit. A tick, or any ack of a single shard, has them counted sooner. What an ack needs lies in fewer objects. | 3 to 9 of taking and acking, and 1 to 3 of records |
| The gate remembers each tenant of one shard as a flat row of its id, name and shard | 0.4 to 2.7 of the directory |

**Wrong guess.** From the count of lines we expected the first to save 16. Together they took 2 to 4% off a warm node. In the first minute
they gained nothing, because the compiler had more to do.

## What is left

No line of the leader costs more than 1 µs, so it has no quick gain. Halving any of these stages needs a shard's steady state in one or two lines of a
node-wide array, shared by the replica and the catalog. That was not tried.
