# H5: a copy of one node, left running elsewhere, stopped its shards

- **Found by.** A model tester, whose part was a messy network.
- **How it showed.** The copy took the node's links and seats, and was handed its shards. Clients went to the node's address, where the fenced original refused them.
- **Cause.** The probes of the client port met the original, and told the copy that its port answers.
- **Fix.** A peer that refuses a twin reports that node's port as silent, until ten rounds after the last refusal. Whichever process is linked then hands its shards over, and goes on as a member. The alarm names both hosts.
- **Not chosen.** Letting the process at the directory's address keep the links. A node that is moved would be shut out by its old self, and the promise is that the later process fences the earlier.
- **A cluster of two.** The first fix took two witnesses, and the copy's own probe says that all is well. A node that reaches only one shard peer now takes its word. That peer could stop the shards anyway.
- **Tests.** `HalfBrokenNodeTest.aCopyOfItAtAnotherAddressLeadsNothing`, `aCopyOfItLeadsNothingInAClusterOfTwo` and `GivingWayTest.aNodeWithOnePeerTakesItsWord`.
- **Cost.** A node leads nothing while it has a twin. With two nodes, a firewall that keeps one from the other's client port makes that other a follower, as it does in larger clusters.
