# D3: `status` advised a vouch for two empty disks

- **Found by.** A model tester, whose part was outages and the operator's commands.
- **How it showed.** Two of three members were rebuilt from their first bundles while the third was down. `status` offered `node lost` and `node vouch`. After the vouch the shard began from nothing, with no recovery, and acknowledged version 1 again.
- **Cause.** A first start takes an empty disk for a new shard until it hears of a term. It is then "unverified", which an operator's word turns into a vote that counts.
- **Fix.** Only every member's vote shows that a shard is new. A replica that has never heard of a term, and has no entry, takes neither a vouch nor `node lost`. `status` says that it has lost data
  while any member is missing, and the command refuses it. A report already shows this, as term 0, so the new command also protects nodes of the release before.
- **What a second tester broke.** Rebuilt nodes that ran the release before still took `node lost`. The command no longer tells those.
- **Still open.** If every member is rebuilt from its first bundle and there is no archive, the shard begins again with no recovery, so readers get no `lost_in_restore`. No copy is left by then.
  `LostMajorityTest.withNoArchiveAShardWhoseMembersAreAllRebuiltBeginsAgain` is expected to fail. A fix was not attempted. It needs a directory record of each shard's founding, at a new level, and a first start that
  catches up on the directory before it votes. That a shard has tenants is no evidence, since they can be created before its members first start.
- **Left as it is.** A restore's bundle holds its shards' first entries. One that is copied in again is a disk restored from a copy, which a vouch denies in so many words.
- **Tests.** `UnknownCopiesTest.emptyDisksThatSeemNewAreNotVouchedFor`, and the simulator's `LostMajorityTest.noWordMakesThemCountWhileAMemberIsAway`; planted as `vouch-for-a-blank-disk`.
- **Cost.** A new cluster that lacks a member begins only through `--accept-loss`.
