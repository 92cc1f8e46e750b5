# A hold did not stop a drop that was under way

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** `purge --drop-lost-history` was paused before its first deletion, and `hold add` exited with 0. The purge then deleted that tenant's lost history.
- **Cause.** The purge asked for holds once for each shard, some steps before its first deletion.
- **Fix.** It asks before each object of a lost history, and stops at a new hold that may cover it.
- **Test.** `PurgeRecordsTest.aHoldStopsADropThatIsUnderWay`; planted as `drop-asks-for-holds-once`.
- **Cost.** One listing of the directory's rules for each such object. What a stopped drop leaves may be events without their chain.
  Those count as any tenant's, so a new hold on any tenant can stop a drop, and keep that shard from being purged until it is released.
- **Left.** Nothing can call back the one deletion that follows the last question (the same test's expected failure).
  `hold add` could wait for the drop, but no record says that a purge is dropping, or that it has died.
- **What the fix broke, and is open.** A model tester of the fixes placed a hold on a tenant with no lost events, just after a drop had deleted a chain. That purge and the next were refused, so another tenant's erased bytes stayed.
  The same hold before the purge stops nothing. Releasing the hold, purging, and placing it again should get past it, but leaves that tenant unprotected meanwhile.
  Deleting each volume's chain after its other objects may mend it, and was not tried. `PurgeRecordsTest.oneOnATenantWithNoLostEventsStopsNone` is its expected failure.
