# An accepted loss went on from empty disks, beside a move's newcomer that had everything

- **Found by.** A model tester, whose part was the core.
- **How it showed.** A move waited for its second new node, while the first had every event. The voters lost their disks. After the advised vouches the shard was empty, and the newcomer dropped the last copy.
- **Cause.** The command recalls a shard to a node with a better copy than its replicas have, and counted the newcomer among those. But only voters' logs take part in an election.
- **Fix.** The copies are compared with the voters' alone (`ClusterStatus.holdersToRecall`).
- **Test.** `LostMajorityTest.aShardGoesOnFromTheCopyOfAMovesNewcomer`, of the command.
- **Cost.** Such a recovery needs level 3, as any recall does.
