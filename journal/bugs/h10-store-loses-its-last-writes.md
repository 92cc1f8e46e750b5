# H10: a shard never archived again after the store lost its last writes

- **Found by.** A model tester, whose part was the stores.
- **How it showed.** The store lost one volume with its tables, base and certificate. Every node had the events, and the shard archived and trimmed nothing more.
- **Cause.** All work begins by reading the newest base. Only a volume could be made again, and only with its index at hand. A base names its objects by a random number, which only it held.
- **Fix.** That number is now a hash of the volume and the base before it. A node that misses an object cuts the volume again from its log, makes the tables and the base as a draft,
  and uploads them if the digest is the certified one (`Rewrite`). It finds older certificates in its log, and so goes back through several lost volumes.
- **Rejected.** Remembering bases in memory fails after a restart. Certifying a second chain from an earlier base needs a new level, and would look like a fork to a restore.
- **What a second tester broke.** After a move, no member could cut a lost volume again. Its last stretches were single records, and copies keep only the seal at a run's end. A volume's
  last records are now joined into one run, whose seal its base keeps (`Stretches`). That also ended the guessing of forms.
- **The remainder.** With the base lost too, no new member had that seal. We had thought that the certificate must carry it. Instead, a volume that is not full now ends at a
  control entry, whose seal every replica keeps. The leader writes one that changes nothing if need be, which earlier releases take. So no format or level changed.
  The test still failed until `Stretches` used the store's length of a run, which is 4 in the simulator.
- **What is left.** The alarm stands until the objects are put back, if they are lost with their base and no member has the names or the seal:
  an earlier release wrote them, or the base is the newest and a bad upload had spoilt its usual name.
- **Tests.** `FailingStoreTest`: `archivingGoesOnAfterTheStoreHasLostItsLastWrites`, `newMembersWriteAgainAVolumeThatWasCutBeforeTheirTime`, `newMembersWriteAgainAVolumeThatIsLostWithItsBase` and `theHeadsOfATrimmedShardAreWrittenAgain`.
- **Cost.** The leader hashes each volume once more, and commits one more control entry for most volumes. The format is unchanged.
