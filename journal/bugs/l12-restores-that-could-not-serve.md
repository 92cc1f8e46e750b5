# L12: a restore left shards dead, or nothing could restore

Found by model testers: the first from a review of the code, the others in the part of the archive and restore.

| How it showed | Cause | Fix |
|---|---|---|
| After a forced removal of most of the directory, the shards that had moved never got a leader. | `EraFounder` dropped the removal, and gave its generations to the new nodes. | Nothing is dropped. The era's delta begins before the removal, and a delta is checked against the directory before it. That also keeps the other orders of that delta, which was the last part of K9. |
| After one restore, one lost object of one shard refused the whole next one. | `CutFinder` threw if a shard fell below the last era's cut. | That is damage like any other. The search goes on through the earlier eras' certificates, and `Eras.loser` gives the lowest cut. |
| An archive that ended inside a rotation of the authority fitted no authority file. | `ClusterRestorer` wanted every authority in force. | The era retires the older ones, so it takes one: that whose keys are in use, or a later one. |

- **Tests.** `RestoreTest.anEraKeepsTheOrderThatRemovedTheDirectorysMajorityAndTheGenerationsThatItOrdered` and `damageBelowAnEarlierRestoresCutEndsOnlyThatShardAndLosesTheTokensBetween`;
  `ArchiveVerdictsTest.aProvenTenantRetiredKeysAndHalfARotationAreEachJudged`.
- **Cost.** None. A cluster that `b6150dae` restored with dead shards is mended by restoring again with `--era 0`.
