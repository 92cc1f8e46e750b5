# D11: events expired after `retention clear` had exited with 0

- **Found by.** A model tester, whose part was the known issues.
- **How it showed.** With slow disks, events that a fresh read had returned after the command then expired.
- **Cause.** The command waited only for the directory. Approvals from before the order stayed valid.
- **Fix.** `retention set` and `clear` read each shard's newest control entry from a majority, and have the leader commit another. That voids earlier approvals, and later ones are
  judged by the new directory. It needs no level. A refused `clear` waits too, since it may be a repeat.
- **Rejected.** The directory's version in the control entry, which a recovery can take back.
- **Tests.** `RemovalLiesTest.anExpiryThatWasApprovedBeforeItsRetentionWasClearedIsVoid`, planted as `expire-after-a-clearing`; `RuleCommandsTest.clearingARetentionEndsOnlyOnceEarlierApprovalsAreVoid`.
- **Cost.** Both commands exit with 3 while one of the tenant's shards is down. Shards with a member of an earlier release are passed over, with a note.
