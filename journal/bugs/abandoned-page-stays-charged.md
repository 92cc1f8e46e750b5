# A worker beside a silent shard was refused for a page that it had given up

- **Found by.** A model, by reading the code. Its test then showed it.
- **How it showed.** A worker gives up a page when one of its shards is silent, and asks the others again. Over HTTP what had come stayed
  charged, so with little memory the second page never fitted. It also stayed in the heap after the reply, uncharged, until the silent
  shard's request failed.
- **Cause.** The futures of a page held its slices, and nothing told the pool that they were dropped.
- **Fix.** `Pager` keeps the slices itself, and `abandon` releases them, and any that come later.
- **Test.** `WorkerTest.aPageThatIsGivenUpLeavesItsRoomToTheNext` and `FeedLeaseTest.whatIsDroppedUnreadIsGivenBack`.
- **Cost.** None.
