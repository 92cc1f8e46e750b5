# E3: a worker got reused versions, and was never told of the loss

- **Found by.** A model tester, whose part was faults over time. The second case came from reading the first one's cause.
- **How it showed.** A recovery lost a worker's joining. The worker handled versions 2 and 3, and then two other events with those versions.
- **Cause.** A worker that is not in the roster takes itself for evicted, and went back to the saved place. Its own place was dropped before any shard had judged it.
  The same happened to a batch that was fenced because its shard was down, which is how a recovery usually begins.
- **Fix.** A dropped place is kept as a doubt (`Doubts`), and its shard is asked for nothing else until it has judged it. Only a reset or an accepted loss clears doubts, so
  `acceptLoss` now also writes to a group that has no workers. A ticket carries them in a last field, from level 5.
- **What it missed.** A model tester of the fix lost a takeover. The worker stayed in the roster, and moved on to the old owner's new save, which was past its lost place.
  A worker whose own last save is gone now has its places judged too.
  A group began anew whenever its last worker had left, which hid an accepted loss from a waiting worker; now only a reset does that. And judging a trimmed place needed the archive,
  so a worker now makes do with the shard's word that it has lost nothing since.
- **Tests.** `LostPlacesTest`, and `ReadersTest`.
- **Cost.** A worker that has been evicted asks each shard in which it differs from the save, and waits up to a second for that.
- **Limit.** A worker that has died cannot say what it had seen. If its saves are lost too, nothing is left that could tell the others.
