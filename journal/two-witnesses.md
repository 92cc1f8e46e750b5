# Admin commands take two nodes' word

**Problem.** A command signed its order with the authority's key, sent it to any node, and believed that node's "done".
It read the directory from the node that claimed the highest version, and a shard's roster from the replica that claimed
the highest commit. So the node that an operator was trying to cut off could win each of these by lying. This was found by
reading, and is not a measured trade-off.

| Option | Against it |
|---|---|
| Replay the directory's deltas, which carry checkpoints | An outcome depends on every record before it, so each command would fetch and apply the whole log, with every tenant. |
| A checkpoint on the order's entry | It proves that the order is in the log, not that it was applied. It also needs the directory's members, which is the same question again. |
| A majority of the directory's members | `status` and the recovery commands must work without one, and the liar would still name the members. |
| **Two nodes that give the same** | Two compromised nodes defeat it. They can already stall a shard of three, but not one of five. |

We took two nodes, as the client does for routes. They compare a hash of the topology, so only a change costs a fetch.

**A liar that lists only itself.** It then looks like a cluster of one node, which must work. Counting the profile's seeds
would lock out an operator who has added a second node and not yet started it. So the command dials each seed with a client
of its own, and takes one word only if nobody else answers.

**A directory that keeps changing.** The first version fetched one copy and compared it with the hashes taken before. While
thousands of shards move, the directory changes every 300 ms, and a slow fetch would never match. The copies are now fetched
together and may confirm each other.

**An order that is dropped.** Asking two nodes for the outcome only turns a false success into "unknown". Offering the order
to every member of the directory in between turns it into a real one.
