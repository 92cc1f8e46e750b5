# X1: the lag gauge told a tenant other tenants' stream names

- **Found by.** A model tester, whose part was keys and guards.
- **How it showed.** A tenant wrote a cursor of the feed of all tenants with a prefix, and saved it as its own position. `hawser_position_lag_seconds`, which needs no key, then said
  whether any stream had that prefix.
- **Cause.** `PositionLags` read each position's feed with the node's rights. Nothing recorded the rights of whoever had saved it.
- **Fix.** From level 5 the leader stores a save as `PositionSavedByReaderOfAll` if its key may read all tenants. No release takes that type from a caller, so no stored save has it
  falsely. The survey reads other tenants only if the whole save and each partial one after it have that type. Otherwise it reads the position's own tenant.
- **Rejected.** Refusing such saves. It would leave those that are already stored, and break a program that reads with one key and saves with another. Leaving all such positions out of
  the survey would blind the gauge to the cluster's main consumer.
- **The same mistake elsewhere.** `position list` counts with its caller's key. Pages that are read ahead had the mistake: see [X2](x2-revoked-key-reads-ahead.md).
- **Test.** `ConsumersTest.aPositionsLagShowsOnlyWhatItsSaverMayRead`.
- **A member that forges a save.** A model found this by reading, and showed it in the simulator. A leader can commit any save, with that type too. The other members then sought its prefix in shards that the leader does not hold, and their gauges told the result.
  The first fix covered only a prefix of all tenants. The names of the forger's own tenants, and the times at which any tenant's events occurred, could still be probed.
- **Fix of that.** A stream, prefix or time is sought only in a shard that every member of the position's shard holds, and every former member has held. Elsewhere the survey looks without them, and
  reports [an upper bound](j35-lag-gauge-only-samples.md), which is the same whatever the save names.
- **Tests.** `PositionLagsTest.whatIsFoundInAShardThatAnotherMemberLacksIsTheSameForAnyFilter`, which replaces the expected failure, and `aNameIsSoughtOnlyWhereAllWhoEverKeptThePositionHaveBeen`. Planted as `lag-probes-other-tenants`.
- **What we had guessed wrongly.** That the rule would blind the gauge, so that both could be had only with signed saves. Saying "at most" needs no name.
- **Left.** A node that once held both shards, and forged a save then, can learn later that its guess has come true (`norForASaveFromBeforeAMemberLeftBothShards`, expected to fail).
  Asking former members to hold the shard still would end it, and leave only bounds in any cluster that has ever replaced a node. A fix needs to know which members the shard had when the save was committed.
- **Cost.** A position of all tenants shows only its own tenant's lag until it has been saved at level 5, with a key for all tenants.
