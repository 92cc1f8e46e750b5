# E7: a deletion that was reported as failed or absent took effect

- **Found by.** A model tester, whose part was time.
- **How it showed.** With the store down, `tenant delete` exited with 1 and had deleted. After a partition, an order that `audit` had not listed committed an hour later.
- **Cause.** The wait for the archive failed as a refusal does. `audit` could not see a leader's uncommitted entry.
- **Fix.** Every failed wait after an order about rules exits with 3. `audit` warns while the directory has no leader.
  From level 5, an order that can destroy events is in the log twice (`Notices`). The first copy is only listed. The leader appends the second once the first has committed, and its date is judged again.
  So one that waited out a partition uncommitted is never carried out, and `audit` has listed any that may be.
- **A trap.** The command offers its order again and again, so a cut-off leader would have appended both copies. It now holds one at a time (`UncommittedOrders`).
- **Tests.** `RuleCommandsTest.anOrderThatStandsIsNotReportedAsFailed`, `LateCommandsTest.theAuditListSaysWhenAnOrderMayStillCommit`, `LateOrdersTest`, `RemovalOrdersTest.aDeletionThatExpiresWhileItWaitsToCommitIsOnlyListed`.
- **Cost.** One more entry and round trip for each such order. The command of `66bfdd3c` shows the notices in `audit` as refused orders.
- **Left.** The second copy can itself commit late, as any last entry can: the log does not show when it committed. A majority had listed that order in time, and a later one voids it.
  Other orders, and those of an earlier command, still have one step (`RemovalOrdersTest.anOrderThatExpiresWhileItWaitsToCommitHasNoEffect`, an expected failure).
