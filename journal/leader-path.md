# The leader's path, from the socket to the proposal and from the commit to the reply

## The problem

A leader spent about 12 µs on an append's bookkeeping, apart from hashing and the index. A prototype without admission, pools or
fairness spends 1. The profile showed no slow code. It showed about twenty lookups in hash maps, three copies of the payload before it
reached a block, and cache misses of about 0.3 µs each. Each append of a batch also became an entry of its own.

The least that this design can cost is about 2.5 µs: one copy, one token, and six cache misses for the tenant, the shard and the
append's own state. **We did not reach that.** It costs 5 µs on a node alone, and 9 to 10 in a cluster of five, whose other work empties the cache.

## Method

Nodes had one core each, 4,096 shards, 40,000 flat tenants, events of 2 KB and files in memory, on a shared AMD EPYC. A sampling profiler
ran for 7 s, after 16 to 30 s of warm-up, when the compiler was still at work. **Each figure is one run,** and neighbours moved the CPU by a tenth or more.

## What changed

| Change | What it replaces |
|---|---|
| Events are copied from the socket into the form in which they are stored (`EncodedEvents`). | Decoding them, and encoding them again |
| Proposed streams and ids are rows of one table of numbers (`Proposals`). A commit does not visit it. | Two maps, and a filter for each shard |
| A reservation finds its payer's holdings once, and a proposal keeps its tenant's account. | Most lookups by the payer's name |
| An append is its own task and its own waiter. | A second queue, and the code that read ahead |
| Neighbouring appends of a batch take one turn, and share an entry of up to 10 KiB. | An entry for each |

| The leader's bookkeeping; reading requests and writing replies, in µs | Before | After |
|---|---|---|
| One node alone at 20,000 a second, with trap limits of 1 | 8.0; 1.4 | 5.0; 0.8 |
| Five nodes, at 20,000 before and 25,000 after | 12.7; 2.3 | 9.7; 1.9 |

The first four changes were measured only together. The second figure in each cell is mostly the first change's.

There is no separate fast path. An append in a pack goes through the same rules as any other, and only `Proposer` knows that its entry is shared.
The table is sized by what is in flight, from eight slots up, so the simulator's small loads sweep it often.

## Packing

Packing alone took an event of 400 bytes, in batches of 100, from 16.2 µs to 12.3 on one node. Hashing fell from 2.2 to 0.9.
On five nodes such an event cost 44 µs at 75,000 a second, and a single append of 2 KB cost 138 at 25,000. That is 0.32 of it, but part of the difference is the size.
The price is that a read hashes up to 10 KiB to serve one event. We did not measure that, or try other sizes.

## Not kept

- **Copying a request straight into the open block.** It may wait in the fair queue, and with several cores it is hashed away from the loop. The second copy costs about 0.4 µs. This was not built.
- **Waking a one-core node's loop for each read,** so that it finds the append in the cache. It saved 1.4 and lost 0.4 of about 40 µs in two runs, which is noise.
- **A digest of the name in each tenant.** Finding the tenant costs 1.4 µs, the largest item left. We estimate that this would save 0.5, and did not build it.

## The compiler's trap limits

Nodes with fewer than eight cores compile rare branches from the start (`PerMethodTrapLimit=0`). These variants ran side by side, on different nodes of one cluster:

| | µs of one node for an append | Compiled code abandoned in the second of a kill, in another run |
|---|---|---|
| Limits of 0 | 28.7, 28.8 | 10 times |
| Limits of 1 | 26.7 | 77 |
| And `-XX:-C1ProfileBranches` | 27.0 | 42 |
| Limits of 1, and the JVM's own limits on inlining | 26.1 | not run |

**Wrong guess:** that without profiles of branches the compiler would leave none out. It still does.

With three nodes on three shared cores at 6,000 a second, a kill stalled a shard for 515 and 544 ms with limits of 1, and for 427 in one run with limits of 0.
That is weak evidence, but failover must not get slower, so the limits stay.

## Overload

One node that was offered 70,000 appends a second served 40,900, with no election. Once it was shedding, its refusals took 14 ms at the p99.
Collections then took a sixth of its core. We did not measure its capacity in the same run, nor the first seconds of overload, nor five nodes.
