# D3: `status` advised a vouch for two empty disks

- **Found by.** A model tester, whose part was outages and the operator's commands.
- **How it showed.** Two of three members were rebuilt from their first bundles while the third was down. `status` offered `node lost` and `node vouch`. After the vouch the shard began from nothing, with no recovery, and acknowledged version 1 again.
- **Cause.** A first start takes an empty disk for a new shard until it hears of a term. It is then "unverified", which an operator's word turns into a vote that counts.
- **Fix.** Only every member's vote shows that a shard is new. A replica that has never heard of a term, and has no entry, takes neither a vouch nor `node lost`. `status` says that it has lost data
  while any member is missing, and the command refuses it. A report already shows this, as term 0, so the new command also protects nodes of the release before.
- **What a second tester broke.** Rebuilt nodes that ran the release before still took `node lost`. The command no longer tells those.
- **All members rebuilt** is [a bug of its own](rebuilt-shard-begins-again.md).
- **Tests.** `UnknownCopiesTest.emptyDisksThatSeemNewAreNotVouchedFor`, and the simulator's `LostMajorityTest.noWordMakesThemCountWhileAMemberIsAway`; planted as `vouch-for-a-blank-disk`.
- **Cost.** A new shard that lacks a member begins only through `--accept-loss`.
