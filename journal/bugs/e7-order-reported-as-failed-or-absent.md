# E7: a deletion that was reported as failed or absent took effect

- **Found by.** A model tester, whose part was time.
- **How it showed.** With the store down, `tenant delete` exited with 1 and had deleted. After a partition, an order that `audit` had not listed committed an hour later.
- **Cause.** The wait for the archive failed as a refusal does. `audit` could not see a leader's uncommitted entry.
- **Fix.** Every failed wait after an order about rules exits with 3. `audit` warns while the directory has no leader.
- **Tests.** `RuleCommandsTest.anOrderThatStandsIsNotReportedAsFailed`, `LateCommandsTest.theAuditListSaysWhenAnOrderMayStillCommit`.
- **Left.** The late order still commits (`RemovalOrdersTest`, an expected failure). Nodes must apply an entry alike, and the log does not show when it committed: a new leader cannot tell it from one that was acknowledged in time.
  A second entry that confirms the first would only move the window to that entry. It would let `audit` list the order as pending, and was not built.
