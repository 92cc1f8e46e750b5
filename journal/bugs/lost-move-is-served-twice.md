# A shard is served on both sides of a lost move

**What happened.** Six nodes keep three copies. While one member of the directory is down, a shard moves to the other three nodes. Those are then cut off, and the directory's other two members
lose their disks. The recovery went on from the member that had been down, whose directory still placed the shard on the first three. Both sides then acknowledged the same version of a stream.

**Cause.** [Rule 4](../named-recoveries.md#the-rules) has a majority of a shard's members answer and be halted, and takes nobody's word that they are stopped. But it counts members by the directory,
which may be what is lost. The first fix had the operator name the silent nodes as stopped, which is the word that rule 4 refuses.

**Fix.** While the directory does not serve, and in a put-back, nothing is recovered if the silent nodes are as many as a majority of the smallest replica set (`SilentNodes`). The nodes that answer are brought to one
copy of the directory, so those that keep a lost move are too few to commit. `CutOffNodesTest` shows it, and `LostMajorityTest` runs the command.

## Narrower rules that are not safe

These were judged by reading the code. None was built.

| Idea | Why not |
|---|---|
| Lift the rule if there is an archive | No move waits for its order to be archived, and moves go on while the store is down. The archive makes a lost move rare, and cannot show that there was none. |
| Let a whole zone be silent, since no zone has a majority | The zone rule is worked out from the active nodes. Cut off one zone and one node of a second, with the directory's majority. They can declare the rest absent, and the repair then seats two of three members in that zone. If the one node now loses its disk, the others see just what they would see had the zone burnt down. |
| Let intact members show that they saw no move | It takes one in every majority, which with three or five members is a majority. A shard that has those has not lost its disks. |
| Recover the directory, and refuse only the tenants' shards | The directory moves too, so both sides could acknowledge orders. And every later recovery would have to know which nodes have been silent since. |
| Have a shard stop when it does not hear the directory | The far side may hold the directory as well. It would also turn every outage of the directory into one of all shards. |

**The cost.** A cluster that has lost a zone and also the directory's majority must start nearly all of that zone's nodes again, on empty folders and at their old addresses, or be restored.
The loss of a zone alone needs no recovery, and while the directory serves, the rule does not apply.

## What the nodes alone cannot rule out

The rule takes the list of nodes and the size of a replica set from a directory that may lack orders. An operator's lost orders can have changed both. Take three nodes, with C down, and two runs:

1. Nothing is ordered. A is destroyed, and B loses its disk.
2. Nodes G and H are added and the shard moves to A, G and H. Or B and C are drained, which leaves the shard on A alone. The shard's members are cut off, the archive has none of these orders, and B loses its disk and is started from its first bundle.

B, C and the archive hold the same bytes in both runs, and the same nodes are silent. So does the admin profile, if the orders were given with another copy of it. A command must therefore act alike in both.
The far side cannot tell the second run from a plain partition, in which a majority must go on serving. So a command that recovers in the first run has the shard served twice in the second.

Refusing while any node is silent would close the case of the drains, at the price of every recovery that has one machine out of reach. It would not close that of the added nodes: add three, move the shard to them, and let A lose its disk too,
and every node that anybody knows of answers. [The authority's roster](../authority-roster.md) now tells the two runs apart, and `--gone` replaces the restart of a lost zone's nodes.
