# `keys recover` could not lock a thief out from a machine with a slow clock

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** With the command's clock 15 minutes behind, `keys recover` exited with 1 on every run, and the stolen files went on giving orders. `keys enrol` and `node vouch` took their expired records for listed.
- **Cause.** [The expiry of orders](k4-orders-never-expire.md) came with a second date for a late order, but only in `Evidence.submit`. `Lockout` and `Admin.record` send their orders another way.
  `Lockout` could not even see the refusal: it asked for the outcome with the key that the order was to issue.
- **Fix.** All three date their orders by `Evidence.untilInTime`. A node's answer to `readmit` has the outcome, and the command takes a majority's.
- **Test.** `RacingCommandsTest.aSlowClockLosesNoRecordAndKeepsNoOperatorLockedOut`.
- **Cost.** None. Earlier commands ignore that answer's body, and earlier nodes let no order expire.
