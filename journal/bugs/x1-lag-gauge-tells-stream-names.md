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
- **Cost.** A position of all tenants shows only its own tenant's lag until it has been saved at level 5, with a key for all tenants.
