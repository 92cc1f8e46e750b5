# The directory: signed orders and reports that carry their evidence

## The problem

The directory says who may speak, so whoever can write to it owns the cluster. It is a shard like any other, and a shard's
leader can append what it likes. A member's key must not be enough to add a node or a credential, and neither must the
admin's bearer key, which every node sees on each `status` call. Operations must also finish after the command that
started them has died.

## Choices

These were argued, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| Who checks an order? | The directory's leader, before appending. One stolen node key would then rewrite everything. | Every node, as it applies it. An invalid record is a no-op everywhere, so the leader can only delay or drop. |
| Who finishes an operation? | A controller process, or the command. Both need recovery of their own. | Nobody. An order states the goal. Nodes send reports with their own evidence (a checkpoint, a seal by a new key), and applying a report is the next step. |
| Who picks replacements for a removed or absent node? | The command, in a second order. A removal could then commit without its repair, and automatic repair has no signer. | `apply` itself. The price: `Replacement` is part of the log's format, and cannot change without a new record type. `shards move` and `rebalance` are planned by the command, so `Planner` can change freely. |
| When is an absence report recent? | Within some directory versions. An idle directory's version stands still, so reports months apart would add up. | Within ten minutes by the times in the log's entries, which are the same on every node. A wrong clock can start or delay a repair, which is only a move. |
| How does a node that is behind treat a new key? | `unauthenticated`, which makes a key fail just after it is created. | The key's text carries the index that issued it, outside the hash and under a checksum, so the node answers `behind`. |

## Measured

One run each, in a test JVM on a shared 32-core machine, with 600 nodes and 4,096 shards in the genesis.

| | |
|---|---|
| Heap for the directory with 40,000 tenants and a credential each | 9.1 MB |
| Replaying them, in a warm JVM | 182 ms |
| The same with 300 finished moves, one delta each | 298 ms |
| `tenant create t --count 40000` on 8 node processes, the command's start included | 6.0 s |

Tenants and credentials sit in open-addressed tables of the values themselves, with shared shard ranges and name strings.
We did not build the `ConcurrentHashMap` version to compare. The rest is one immutable `Topology`, replaced for each
record, so planners and readers on other threads need no lock.

The first run of the operations at size had 15 node processes, 4,096 shards and `bench --rate 2000 --tenants 2000`. Other
work kept the 32 cores at a load average of 48 to 96, so it shows that nothing was lost and says little about speed. No
request was refused, unknown or wrong. The stall and p99 targets were missed, and the idle row missed its p99 too.

| Operation | Command took | Longest stall | Append p99 |
|---|---|---|---|
| none | | 100 ms | 43 ms |
| `keys rotate --all` | 14.0 s | 2,170 ms | 1,147 ms |
| `shards move --count 300` | 7.1 s | 961 ms | 537 ms |
| `node remove`, 1,366 replicas | 9.8 s | 5,009 ms | 885 ms |

## What went wrong

- Two runs of `keys rotate --authority` at once could each save a new secret over the other's, and the one published might
  then exist nowhere. We found this by reading, while making `node add` update the profile's seeds. Edits of the profile
  now hold a file lock, and a saved successor is reused.
- `shards move` first refused the whole plan if any target was down, which made it useless during exactly the faults that
  it is meant to be tested under. Plans now go around silent nodes.
- After re-enrolment a node stayed `degraded` for five minutes: a dial made with its old key was refused just after the
  new key was installed. The test showed it only on two cores.

## Still weak

- The directory's log is never compacted, though a node now starts from [a base](directory-base.md). The list of
  generations that proofs are checked against grows with every move.
- An order that was signed and never committed stays valid until its authority retires.
- The check that a removal leaves a sure majority is made by the command, from the nodes' reports. The directory cannot
  know who is sure, so a node that fails between the check and the order is not caught.
