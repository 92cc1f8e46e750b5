# Moves and removals under load

300 shards should move with a stall within 250 ms and a p99 within 50 ms. Fifteen JVMs share 32 cores here, and more than
half of the cores are busy before the move starts. [The runs](runs-on-one-machine.md#changes-under-load) have the result. [One budget](budget.md) has
since replaced the pacing described here.

## Pacing a catch-up (14e3d7d)

**Problem.** `torture` showed live appends stalling for 4 to 7.7 s while shards were copied; even "misrouted" replies took
1 to 2 s. By reading, not from a profile: the sender filled the link by bytes, but history written at a low rate has a
signature for nearly every entry, and the receiver checks them on the lane that live frames use.

**Options.** A fixed rate in bytes cannot tell cheap history from dear. A lane of its own would need an order between
copied and live runs. Neither was built. Instead a probe follows each read, only its echo lets another read start, four
are in flight for each peer, and a run counts as at least 2 KB. The pace is then the receiver's own.

**After.** The worst such stall in five runs was 1.4 s. Their logs were shorter and the machine's load differed, so it is
[not a controlled comparison](bugs-found-by-torture.md#a-second-check).

## What the profile showed

CPU samples of three nodes during one move of 300 shards, with no other load, at `cdacd04`:

| Where | Share |
|---|---|
| The JIT compilers | 64% |
| The event loop | 14%, of which two fifths was ticking replicas |
| Network threads | 10% |
| Pulses | 8% |

| Cause | Evidence | Change |
|---|---|---|
| The first move takes branches that the compiler had left out, so the hot path is discarded and compiled again | 429 deoptimisations on three nodes | `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`: 70. The start-up cache also rehearses a move. |
| Any change in a peer's list of led shards, or in the directory, ticked every replica | the profile | Only the shards concerned are ticked. |
| A leader wrote a roster before its followers had the order, and they refused it and all after it | 268 `unordered_roster` | A step waits until the members' pulses show the order. |
| Nodes took themselves to have five cores, and flushed at once | 2.6 ms of CPU an append: 26 of 32 cores | Nodes are told their share, and gather sooner with fewer cores. |
| Every leader starts all its copies together | a second move, with warm code, still had a p99 of 324 ms | A busy node starts five a second. |

## Measured

`bench/run move-shards` at 10,000 appends a second, one run each on a new cluster. *Stolen* is the time that the virtual
machine's cores waited for the host during the whole command, which took 40 to 115 s.

| Commit | With | p99, ms | Stall, ms | Took, s | Stolen, s |
|---|---|---|---|---|---|
| `cdacd04` | nothing | 518 | 959 | 6.0 | 1 |
| `7720222` | fewer ticks; steps that wait | 733, and 437 refused | 1,136 | 6.2 | 5 |
| | and the compiler flags | **183** | **334** | 3.6 | 7 |
| | or no optimising compiler | 237, and 48 refused | 733 | 4.6 | 3 |
| `b86a701` | earlier gathering and the rehearsal, no flags | 222 | 449 | 3.9 | 40 |
| | and the flags | 436 | 742 | 6.0 | 98 |
| `62636d9` | all of it, and one replica set a node | 498 | 770 | 10.0 | 105 |
| | the same | 946 | 1,874 | 10.6 | 307 |

Only the first four rows can be compared. There the changes to the protocol alone gained nothing, and the flags gained a
factor of four. The later runs follow the host more than the code: in the last, the p99 was 118 ms before the move began.
So these runs do not show that pacing the copies helps; [later ones do](#pacing-measured-again). The flags showed no cost at 45,000 appends
a second on five nodes (362 µs an append against 411, one run each on a busy host).

Our wrong guess was that lost messages and their retry timers made the stall. Not tried: one node to a machine, where a
compiler does not take a neighbour's cores.

## The compiler again

At `7b28b84` the first move still had a p99 of 170 ms and a stall of 735, from a p99 of 15 before it. On a busy development
machine, the profile of three nodes showed as many samples a second during the move as before it, once the optimising
compiler was left out; the compiler had a third of all samples. Appends to shards that were not moving were as slow as the
others. A second move on the same processes had a p99 of 46 ms against the first's 227.

So the first move still discarded compiled code: 36 times on one node, and the decoder, the gate and the replica's inbox were
each compiled three or four times.

| Trap | Cause | Change |
|---|---|---|
| `speculate_class_check` | The compiler assumed the kinds of message seen so far. The trap limits do not cover that. | `-XX:-UseTypeSpeculation` |
| `uninitialized` | The first use of a class, such as a rare message | `RareCases` initialises them at the start. |
| `uninitialized`, `unloaded` | The first use of a lambda. The rehearsal had three nodes, so its "move" only changed leaders. | It has six, and copies shards. |

Given to the nodes alone, that flag made them silently ignore the start-up cache, so it is now given to every command.

## Yielding to appends

We had a node start copies eight times more rarely while over one append in twenty was late (`b5b7d79`). It never stopped,
since the move may be the cure. One run each at 10,000 appends a second:

| Build | p50 / p99, ms | Stall, ms | Took, s | Stolen, s |
|---|---|---|---|---|
| `7b28b84` | 29 / 170 | 735 | 9.1 | 24 |
| `9c20780`, with the three changes | 8.5 / 54 | 112 | 8.3 | 125, over three loads |
| the same processes, a second move | 11 / 65 | 162 | 8.3 | |
| and with yielding | 6.5 / 50 | 118 | 9.4 | 29, over two |

The later builds also have a faster hot path and a longer warm-up, and in each of their runs the load generator
[paused itself](overload.md#the-generator-was-the-slow-part) for about 90 ms before the move began. So **yielding has not been shown to
help** here. It paces each leader's own shards, so it does little when 300 shards have 300 leaders. It was
[removed](#pacing-measured-again) in `7c84d52`, and [put back](#yielding-came-back).

## What pacing costs

`torture --scenario moves` once moved its 300 shards in 8 s, and later in 26. The pacing of new copies was the suspect.
With a switch for it, seed 5, one run each on an overloaded machine (load average 35 to 60):

| The 300 moves took | Paced | Not paced |
|---|---|---|
| Two nodes hear everything 2 s late, as in the scenario | 29 s | 26 s |
| No node is late | 17 s | 12 s |

So pacing costs 3 to 6 s, and the late nodes 12 to 15: each step of a move waits for its new members. Why the early run
escaped that wait was not found.

## Pacing, measured again

Three mechanisms had no measured gain of their own, so each got a switch. `CAPACITY=50000 MEASURE=14 bench/run
move-shards:10000`, at `a12342d` to `7c84d52`, on a new cluster each time, in this order. Nothing else ran on the machine, and
at most 1 s was stolen in the first four runs; the last three ran back to back, and did not record it.

| Paced | Yielding | `RareCases` | p50 / p99, ms | Stall, ms | Took, s | CPU µs an append |
|---|---|---|---|---|---|---|
| **no** | no | yes | 3.9 / 137 | 307 | 2.2 | 1,296 |
| yes | yes | yes | 4.0 / 11 | 52 | 7.8 | 1,472 |
| yes | no | **no** | 5.0 / 44 | 147 | 7.7 | 1,797 |
| yes | no | yes | 5.2 / 47 | 114 | 8.3 | 1,825 |
| yes | yes | yes | 4.7 / 32 | 101 | 8.4 | 1,760 |
| yes | no | yes | 4.4 / 23 | 83 | 7.6 | 1,652 |
| yes | yes | **no** | 5.8 / 40 | 134 | 9.0 | 2,006 |

- **Pacing stays.** The one run without it missed both targets, and all six with it met them. We had expected to delete it.
- **Yielding went.** With it the p99 was 11 to 40 ms, and without it 23 to 47. One build gave both 11 and 32.
- **`RareCases` stays, with its gain still not shown** in latency. The traps that it prevents were seen, and the two runs
  without it had the longest stalls of the six. A plain list in its place would name every kind of message, request and
  reply, and go out of date unnoticed.

## Yielding came back

**Wrong guess.** We had read overlapping single runs as no effect. Without yielding, three runs at 12,000 appends a second gave
a p99 of 77, 80 and 94 ms, so we ran the builds in turn on a machine of their own.

| Build | p99, ms | Stall, ms | Took, s |
|---|---|---|---|
| With it (`ff2f016`) | 42, 48, 46 | 102, 135, 119 | 10.3 to 10.7 |
| Without (`9ae16c4`; the host was busier in the first and third) | 96, 60, 79 | 268, 172, 304 | 8.4 to 8.8 |
| With it again (`bd015e1`, afterwards) | 48, 40, 46 | 174, 103, 124 | 10.2 to 10.4 |

It costs two seconds here, and more on a machine whose appends are always late.

## Removal

The old figure, 3 s, was mostly the starts of two commands. `bench/Orders.java` now sends the order over open
connections and polls every node.

A trace of one removal showed two faults. Each node applied the order, which plans new members for all the node's shards
and took about 75 ms of CPU, before it told its peers, so the delay grew with each hop. A delta of up to 2 KB is now passed
on as soon as its proof holds. And the removed node kept appends waiting for an election that it could no longer hear of,
until the client gave up on it after 700 ms; it now refuses them when it loses its majority.

| Commit | Refused by all after, ms | Stall, ms |
|---|---|---|
| `7720222`, with the second fix | 1,014 | 2,175 |
| `b86a701`, with the compiler flags | 933 | 1,251 |
| `62636d9`, with both fixes | 737 | 643 |
