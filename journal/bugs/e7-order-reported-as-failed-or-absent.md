# E7: a deletion that was reported as failed or absent took effect

- **Found by.** A model tester, whose part was time.
- **How it showed.** With the store down, `tenant delete` exited with 1 and had deleted. After a partition, an order that `audit` had not listed committed an hour later.
- **Cause.** The wait for the archive failed as a refusal does. `audit` could not see a leader's uncommitted entry.
- **Fix.** Every failed wait after an order about rules exits with 3. `audit` warns while the directory has no leader.
  From level 5, an order that another could undo, also an earlier command's, is in the log twice (`Notices`). The first copy is only listed. The leader appends the second once the first has committed, and its date is judged again.
  So one that waited out a partition uncommitted is never carried out, and `audit` has listed any that may be.
- **A trap.** The command offers its order again and again, so a cut-off leader would have appended both copies. It now holds one at a time (`UncommittedOrders`).
- **Tests.** `RuleCommandsTest.anOrderThatStandsIsNotReportedAsFailed`, `LateCommandsTest.theAuditListSaysWhenAnOrderMayStillCommit`, `LateOrdersTest`, `RemovalOrdersTest.aDeletionThatExpiresWhileItWaitsToCommitIsOnlyListed`.
- **Cost.** One more entry and round trip for each such order. The command of `66bfdd3c` shows the notices in `audit` as refused orders.
- **Left, and no fix exists: an order's last entry can commit late.** Every node must reach the same outcome from the log alone. So some entry is the one whose commit carries the order out, and all
  that is judged was written into it before it was appended. The network can then hold its acks for any time. A majority may already have it, so no later leader may drop it. More steps only move that entry.
  What a notice adds is that a majority had listed the order in time, and a later order voids it. Orders that nothing can undo or be undone by, such as a new tenant or a revocation, keep one step, and `audit` warns while one may be
  under way (`RemovalOrdersTest.anOrderThatExpiresWhileItWaitsToCommitHasNoEffect`, an expected failure).
- **Met on the way.** A provisioner's expired and voided orders were kept for ever, and not charged to its allowance. From level 5 they are.
