# S10: a read-only key ended a node with OutOfMemoryError

- **Found by.** A model tester, whose part was clients, feeds and groups. Another, whose part was disks and memory, found it too.
- **How it showed.** 600 requests at once for a filtered feed of 8 shards, or for a list of positions, ended a node of 512 MiB. None got
  429.
- **Cause.** Each request kept up to 8 whole pages until all had come, and reserved only the events that passed its filter, or none. By
  reading, an event stream also gave back the memory of pages that were fetched behind the batch that it had sent, and a list's cursors were
  reserved only at its end.
- **Fix.** A page is cut down as it arrives (`FeedShards`): to the events that the reader will get, which `FeedLease.hold` reserves, or to a
  count. Pages, followers, workers, looks and surveys all go through that. A stream gives back exactly what it has sent.
- **Tried.** Reserving whole pages was rejected: a filter that scans for 5 s would hold the sum of them, or need a release at every place
  that drops one.
- **Test.** `FeedOutageTest.aPageThatWaitsForAnotherShardKeepsNoEventThatItWillNotGive` and
  `FeedLeaseTest.whatIsFetchedBehindABatchIsStillHeldOnceThatIsSent`.
- **Cost.** A page is cut on the thread that brings it, which in the Java client is an I/O thread.
