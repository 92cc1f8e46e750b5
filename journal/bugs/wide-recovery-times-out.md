# A put-back of many purged shards always timed out

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** With 512 purged shards and a sound store at 200 ms a call, the command gave up after 40 s, and advised mending the store.
- **Cause.** One call asked about 512 shards. The node searches 32 at a time, with about fifteen requests in a row for each.
- **Fix.** A call asks about 32.
- **Test.** `PutBackOrdersTest.aNodeIsAskedForNoMoreSearchesThanItMakesAtOnce`.
- **The tester's script** passes: with 512 shards in 938 s, of which the put-back took about 740, and with 288 shards, after the search of every base was added, in 637 s. Both ran once, on three crowded cores.
- **Cost.** A few more listings for each call.
- **Beside it.** The same limit stopped a small cluster's recovery after 240 signups, since `DirectoryTree` fetched one object at a time. It now fetches 32 together (`ForkTest.theDirectorysObjectsAreFetchedTogether`).
  Another tester met it with 200 erasures to keep, whose certificates and entries are now read 32 at a time (`KeptErasuresTest.manyAreReadSideBySide`). A call may now last ten minutes, since the node itself gives up on a store that hangs.
