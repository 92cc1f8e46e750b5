# A purge's marks were believed, and went by index

**Found by** model testers of the known issues and of the operator's tools.

**How it showed.** An empty object under `begun/` stopped repair and every recovery, and one under `gone-*/` made an erasure `gone`. Another history's true marks did the same.
A longer copy from before a purge was recovered, and a restore could end before one. An interrupted purge left `gone` beside spool files.

**Cause.** Four readers each compared the index in an unsigned name. The command marked `gone` before the nodes had dropped their caches.

**Fix.** At first a mark counted if it named a certified swept base. Anyone could still forge that one, and so stop the repair of a volume that only the nodes had. Progress is now [a committed record](../purge-records.md).
`LastPurge` judges a log by its recoveries' records.

**Tests.** `PurgeRecordsTest`, `GoneTest.aForgedMarkStopsNoRecoveryAndATrueOneStopsThatOfALongerCopy`, `ArchivePurgeTest.aNodeThatIsAwayIsNamedAndBringsNothingBack`. Planted as `mark-begins-a-purge` and `anyone-records-a-purge`.

**Cost.** After a purge that a node missed, `gone` takes another purge. A restore lists one more folder for each shard.

**What is left.** A mark still counts for a base that an earlier release swept, since its purges left nothing else.
