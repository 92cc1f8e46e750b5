# A lost base blocked every purge, and a move failed one

- **Found by.** A model tester, whose part was the core.
- **How it showed.** One bit of an old base flipped, and no later purge of that shard deleted anything. Beside a move, a purge said that retired keys had signed a shard's end.
- **Cause.** The plan walked every base before it began. And a move could end between the flush of a shard and that of the directory.
- **Fix.** The walk ends at a damaged base. The newest index says which objects the older volumes have, and those are left alone. The purge fails only if a removal may reach back to them. A shard whose signers have just left is flushed again.
- **Rejected.** Stepping over the hole by its certificate. Retired keys could then name a false base, whose "old heads" the purge would delete.
- **Test.** `LastLookTest.aLostBaseStopsOnlyThePurgeOfWhatReachesBackToIt`. The race has only its tester's script.
- **What is left.** An expiry or a tenant's deletion reaches back to the first volume. It is purged after the hole, and is not called gone until the base is put back.
