# H15: a worker dropped to one event a batch, or waited behind the quota

- **Found by.** A model tester, whose part was plain use. Another, whose part was clients, feeds and groups, found the quota.
- **How it showed.** A handler that takes 0.45 s for any batch got one event at a time for good, after one lone event. Producers at their
  tenant's quota kept a worker from saving, and so from reading, for up to 59 s. The command that never ended is under K10.
- **Cause.** `Worker.resize` took a batch's time to be in proportion to its size, and rounded down. Saves shared one quota with events.
- **Fix.** A batch that took at most two fifths of the patience is followed by a larger one. Saves have a second quota of the same size.
- **Tried.** Sparing saves altogether, as a freeze does, was rejected: each may carry 16 KiB of metadata, so the quota would bound nothing.
- **Test.** `WorkerTest.batchesGrowAgainForAHandlerWhoseCostIsFixed` and `LivenessFaultsTest.savesOfPositionsHaveAQuotaOfTheirOwn`.
- **Cost.** A tenant can store twice its quota, half of it as saves.
- **A bug in the fix.** A model tester, whose part was the clients, found that the second quota was divided by the tenant's shards too, though all of a group's saves go to one. Eight workers
  on 256 shards got 1.5 saves a second, fell behind and were fenced. Saves now have the whole quota at each node, so a wide tenant that spreads its positions can store that much at each
  of its leaders. One account for the cluster would need the leaders to agree on it. The test is `LivenessFaultsTest.oneGroupOfAWideTenantMayUseItsWholeQuotaOfSaves`.
  A worker whose saves do exceed the quota still looks slow, and then dead, to its group.
