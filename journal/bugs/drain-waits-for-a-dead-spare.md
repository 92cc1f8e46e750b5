# A drain never ended if its only spare died

- **Found by.** A model's reading. The simulator then showed it.
- **Cause.** A move waits for every new member. The directory took no report of an absence unless there were more active nodes than replicas, and beside a draining node the spare is not one more.
- **Fix.** From level 3 it takes them for a node whose joining holds up a drain or a removal. That node becomes `absent`, and gives up the seats that it had yet to take. So the order ends as it would have without a spare.
- **Not chosen.** Making the dead node a voter. It would count as an emptied disk, and every restart of a majority would wait for it.
- **Unchanged.** A repair still shrinks no shard, and any other move waits for its new member.
- **Test.** `RemovalFaultsTest.aDrainEndsThoughItsOnlySpareDies`.
- **Cost.** The shards have a member fewer until the spare is restored. The drain takes `repair-grace`, which by default is as long as the command waits.
