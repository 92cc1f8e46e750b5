# `--cut-at-damage` emptied a purged shard

**Found by** a model tester of the known issues.

**How it showed.** With one flipped bit in a volume from before a purge, the restore exited with 0 and kept none of the shard's events.

**Cause.** No base from before a purge has its heads, so the cut fell to 0. The warning came in the run that retired the old nodes.

**Fix.** The restore refuses, and points to `--quick`. A flat refusal would let one shard with damaged heads block the whole cluster's restore, so `--give-up-shard N` accepts that loss by name.

**Test.** `GoneTest.aCutAtDamageEmptiesAPurgedShardOnlyIfThatIsNamed`.
