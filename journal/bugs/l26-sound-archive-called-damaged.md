# L26: `archive verify` called a sound archive damaged

Found by model testers, whose parts were the stores, and the archive and restore.

| How it showed | Cause | Fix |
|---|---|---|
| A volume that a running cluster archived during the check "needs version 7 of the directory". | The directory was read once, and each shard later. | What is ahead of the directory is passed over, if the catalog's directory has grown since it was read. |
| After `--cut-at-damage` there were two histories for ever. | The certificates that the restore had cut off counted as the old cluster going on. | The restore stores what it saw of the old era (`Parting`), and only more than that counts. |

- **Tests.** `RestoreTest.whatARunningClusterAddsDuringACheckIsNotDamage` and `whatARestoreCutOffIsNoSecondHistoryUntilTheOldClusterGoesOn`.
- **Cost.** One more small object for each era, which older builds ignore. An era that `b6150dae` began with `--cut-at-damage` has none, and still needs `--era`.
