# X5: a consumer's saves killed each leader in turn

- **Found by.** A model tester, whose part was the newer calls.
- **How it showed.** 63 partial saves that each named one shard 65,536 times were stored. A few saves of that position at once then ended the leader with `OutOfMemoryError`, and the next.
- **Cause.** The leader took more places than the feed has shards. It then rebuilt the position by recursion, with all 63 decoded saves in memory, outside every pool.
- **Fix.** A partial save has no more places than its cursor, and a cursor no more than the cluster has shards. `SavedPosition` goes forward from the whole save with one part in memory, so
  saves that are already stored cannot fill the heap either.
- **Test.** `ConsumersTest.aSaveHasNoMorePlacesThanItsFeed`. `StoredSavesTest` has such saves already stored, and `saves-are-decoded-together` is planted.
- **Left.** The check still runs outside its payer's turn, as the comparison of a retry does.
