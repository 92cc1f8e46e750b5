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
  A prefix of all tenants is now sought only in shards that every member of the position's holds (`PositionLagsTest.aPrefixIsNotSoughtInAShardThatAnotherMemberLacks`). Such a feed's sample is thus smaller.
- **Open.** The same for the names of a tenant that has a shard on the forger's node, in that tenant's other shards (the same test's expected failure). The same rule would end it, but would blind the gauge to most
  positions of one stream or one prefix on any cluster with more nodes than replicas. That was judged worse than a leak which takes a stolen node key. A fix of both needs saves that their saver signs.
- **Cost.** A position of all tenants shows only its own tenant's lag until it has been saved at level 5, with a key for all tenants.
