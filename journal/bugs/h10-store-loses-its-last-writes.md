# H10: a shard never archived again after the store lost its last writes

- **Found by.** A model tester, whose part was the stores.
- **How it showed.** The store lost one volume with its tables, base and certificate. Every node had the events, and the shard archived and trimmed nothing more.
- **Cause.** All work begins by reading the newest base. Only a volume could be made again, and only with its index at hand. A base names its objects by a random number, which only it held.
- **Fix.** That number is now a hash of the volume and the base before it. A node that misses an object cuts the volume again from its log, makes the tables and the base as a draft,
  and uploads them if the digest is the certified one (`Rewrite`). It finds older certificates in its log, and so goes back through several lost volumes.
- **Rejected.** Remembering bases in memory fails after a restart. Certifying a second chain from an earlier base needs a new level, and would look like a fork to a restore.
- **What a second tester broke.** After a move, no member could cut a lost volume again. Its last stretches were single records, and copies keep only the seal at a run's end. A volume's
  last records are now joined into one run, whose seal its base keeps (`Stretches`). That also ended the guessing of forms.
- **What is left.** The alarm stands until the objects are put back, if no member has both the entries and these:
  - the names: the newest base is lost, and an earlier build wrote it or a bad upload had spoilt its usual name;
  - the seals: every member has been replaced since the cut, and the base is lost too or an earlier build cut the volume.
    `newMembersWriteAgainAVolumeThatIsLostWithItsBase` shows that, and is expected to fail. A fix would have the certificate carry the seal and the name, which changes a signed format.
- **Tests.** `FailingStoreTest`: `archivingGoesOnAfterTheStoreHasLostItsLastWrites`, `newMembersWriteAgainAVolumeThatWasCutBeforeTheirTime` and `theHeadsOfATrimmedShardAreWrittenAgain`.
- **Cost.** The leader hashes each volume once more. The format is unchanged.
