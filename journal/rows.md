# One row for each replica

**Problem.** Consensus took 26 µs of five nodes' CPU for an append, where a prototype with flat arrays took 2. Each entry visited about ten objects of its replica,
in four passes, and with 4,096 shards each visit missed the cache. [Reading ahead](per-entry-cost.md) hid only part of that. The replicas' timers were 6 µs of the 26.

**Roofline.** A miss costs 0.2 to 0.3 µs. An entry needs at least one at each of five nodes when it is taken, and one when it commits: 2 to 3 µs unless they overlap.

## Options

| | |
|---|---|
| Copy a steady shard's state into arrays, and back when anything unusual happens | Not built. Every rule would exist twice, and a missed copy would be a wrong commit. |
| One array of numbers for the whole node, as the only home of those fields | Not built. It saves one dependent miss. But a closed replica must keep its state while its successor takes the place, and fields become untyped offsets. |
| **One object for each replica as the only home, found in one array** | Kept, as `Row`. |

A row holds every input of the rules for taking, acking and committing, so those rules do not depend on whether it is steady. The steady bit only says that the rest of the replica need not be told.
If it were wrongly set, something that waits would be woken late.

## How it is checked

- After every turn of every node, the simulator requires that a steady or resting row belongs to a replica in which nothing waits (`SteadyRows`).
- `SteadyRowsTest` runs 24 seeds twice, once with every steady bit cleared after each turn. Every frame must be the same.
- Ten planted bugs, named `row-*`, are caught. An eleventh, a row that stays steady in a new role, survived 100 seeds, since most changes of role come with a message, which stirs the row too. Closing a replica does not, and `RestingRowsTest` now catches it there.

## What each change gained

Five one-core nodes, 4,096 shards, flat tenants, 2 KB events and files in memory. Each figure is from one profile on a shared machine, in µs for an append.

| Change | Before | After |
|---|---|---|
| Rows, and no reading ahead: the whole stage at 20,000 a second | 25.8 | 20.6 |
| A replica at rest skips seven turns in eight: the timers, scaled to that rate | 6.1 | 1.1 |
| Short passes over a block, so that misses overlap | | Not measured alone |
| Shards renew their trust in the directory at different ticks | About 6 ms in one tick of each 1.3 s, worked out from the profile | The same CPU, spread out |

With all of them the stage took 10.7 µs at 30,000 a second, so **the prototype's 2 is missed.** The largest parts left are the ring of recent positions (1.2), which is still a second object,
a leader's `Progress` objects (0.9) and the renewals of trust (0.8). Sealing and encoding each flush is counted here too. A proposal still makes its position and hash as objects.

## Failover

In a profile of the three seconds around a kill, with five nodes on three cores, each survivor spent 540 ms compiling and 120 ms in replicas' timers.
News of any node ran all 4,096 timers before the first vote was asked for, and the 600 replicas that waited for their turn to stand then ran every 10 ms.
Now only the dead leader's followers and the node's own leaders run, and a waiting replica sleeps until its time.

These are the slowest appends, in ms, on five one-core nodes at 2,000 a second. There were two runs of each build, in turn. Each had a freeze, and a kill 11 s later. The builds differ in much else, so this is not the change's own gain.

| | Target | `dd38d47e` | After |
|---|---|---|---|
| Frozen | 600 | 647, 823 | 778, 639 |
| Killed | 150 | 362, 287 | 283, 178 |

**Both targets are missed.** A node that is cut off was not measured.
