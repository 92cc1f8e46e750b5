# A purge's marks were believed, and went by index

**Found by** model testers of the known issues and of the operator's tools.

**How it showed.** An empty object under `begun/` stopped repair and every recovery, and one under `gone-*/` made an erasure `gone`. Another history's true marks did the same.
A longer copy from before a purge was recovered, and a restore could end before one. An interrupted purge left `gone` beside spool files.

**Cause.** Four readers each compared the index in an unsigned name. The command marked `gone` before the nodes had dropped their caches.

**Fix.** `LastPurge` takes a mark only for a certified swept base that no restore gave up, and judges a log by its recoveries' records. A member confirms a `gone` mark against its own log.
That mark is written last, and only if every node answered.

**Tests.** `GoneTest.aForgedMarkStopsNoRecoveryAndATrueOneStopsThatOfALongerCopy`, `ShardPurgeTest.theMarksOfALongerHistoryNeitherStopItNorCallAnythingGone`, `ArchivePurgeTest.aNodeThatIsAwayIsNamedAndBringsNothingBack`.

**Cost.** After a purge that a node missed, `gone` takes another purge. A restore lists one more folder for each shard.

**Still open.** A forged mark that names the true swept base is believed (`ShardPurgeTest.aForgedMarkOfTheTrueBaseCallsNothingGone`). That needs [committed records](../purge-records.md).
