# A shard whose members were all rebuilt began again

- **Found by.** Model testers of outages and of the operator's tools. The second showed that an archive did not prevent it.
- **How it showed.** Every member started from its first bundle. The shard acknowledged version 1 again, with no recovery. A whole cluster that was rebuilt so also forked its own archive.
- **Cause.** Nothing but the members' disks said that a shard had begun. A blank node judged by its own directory, which was still the genesis, with no archive and no tenant.
- **Fix.** At level 5 a shard's leader reports its founding to the directory (`Foundings`). A blank replica stands only once a quorum read has confirmed its node's copy, and counts as lost if that knows its shard.
  A new shard takes no event until its record is in force. A cluster neither publishes to, nor takes an answer from, an archive whose directory has only another first entry (`StoreGate.requireSameStart`).
- **Tests.** `LostMajorityTest.aShardWhoseMembersAreAllRebuiltWaitsForARecovery` and `aNewShardTakesNoEventUntilTheDirectoryKnowsOfIt`; `PutBackTest.aClusterThatBeginsAgainAddsNothingToTheArchivesCatalog`.
  Planted as `rebuilt-members-found-again`, `founding-is-not-recorded`, `events-before-the-founding-is-recorded` and `new-start-forks-the-archive`.
- **Cost.** A new or restored cluster's shards wait for the directory, which needs all its members. Each leader adds a small report to the directory, once.
- **What went wrong.** The first version let a shard serve before its record. The test rebuilt the members within that second, and the shard began again. The second missed a leader that was elected before the first order raised the level.
  Model testers then found that a rebuilt cluster's shards still served, and that a restore's bundles could be used twice. A node with no tenant now halts at such an archive, and each era's shards are founded anew
  (`RestoredClusterTest.membersThatAreRebuiltFromItsBundlesWaitForARecovery`; planted as `restored-shard-is-founded-twice`).
- **Below level 5** there is no record, and an upgraded cluster's shards do not wait for theirs. But only an earlier release founds such a cluster, so its shards began long ago. A blank replica there counts as lost if its shard has a tenant
  when its node's copy is first confirmed (the same test at level 4; planted as `unrecorded-shard-begins-again`). A shard that truly never began, and got a tenant before most of its members started, then needs `--accept-loss`, as a model tester showed with bundles of `66bfdd3c`. Its nodes see the same bytes as rebuilt ones, and the loss was worse.
  The simulator founded its lower levels with this build and with tenants at once, and met just that. Its operator now lets those shards begin first.
- **Limits.** If the directory's first members are all rebuilt too, and reach no other node, they are a new cluster with no tenants: they see the same bytes as at the true first start.
