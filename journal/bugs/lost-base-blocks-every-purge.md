# A lost base blocked every purge, and a move failed one

- **Found by.** A model tester, whose part was the core.
- **How it showed.** One bit of an old base flipped, and no later purge of that shard deleted anything. Beside a move, a purge said that retired keys had signed a shard's end.
- **Cause.** The plan walked every base before it began. And a move could end between the flush of a shard and that of the directory.
- **Fix.** The walk ends at a damaged base. The older volumes are found, proved and purged through the newest index (`IndexedVolume`). Only their bases say which objects are heads, so the purge fails if a removal may reach back to them, unless the manifest shows that those heads are deleted. A shard whose signers have just left is flushed again.
- **Rejected.** Stepping over the hole by its certificate. Retired keys could then name a false base, whose "old heads" the purge would delete.
- **Test.** `LastLookTest.aLostBaseStopsOnlyThePurgeOfWhatReachesBackToIt`, `aLostBaseStopsNothingIfAPurgeHadBeenOverIt`. The race has only its tester's script.
- **What is left.** If a base is lost before any purge has passed it, what reaches back to it is not called gone until it is put back. The base itself cannot be made again: it has the hashes of heads and of bodies that a purge has deleted (`DamageAfterPurgeTest.norIsABaseFromBeforeIt` expects that). So a restore needs `--quick`.
