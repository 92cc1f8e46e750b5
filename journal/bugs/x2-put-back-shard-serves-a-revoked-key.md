# X2: between a put-back and its command, a shard served a revoked key

- **Found by.** A model tester, whose part was recoveries.
- **How it showed.** An idle shard, on nodes apart from the directory, elected a leader. A key that the archive revokes read from it, and appended.
- **Cause.** A restarted replica compared only its own shard with the archive. Only the directory's members compared the directory.
- **Fix.** It also waits while its node's copy of the directory lacks a revocation, a hold, a freeze or a deletion that the archive has (`OutdatedDirectory`). One search serves all of a node's replicas. A quorum read of the directory ends the wait too,
  so the record of a recovery that never took effect stops nothing more than it did. Such a replica is not reported as outdated: `status` would then advise a put-back to nodes that are only cut off.
- **Test.** `PutBackTest.aShardApartFromTheDirectoryServesNoKeyThatTheArchiveRevokes`, which was an expected failure; planted as `shard-stands-behind-the-directory`.
- **What a model tester broke.** At first any later entry counted. A shard whose nodes had lost power before the directory's then waited for those, for want of the report that it was away (`itWaitsForNoOtherEntryOfADirectoryThatStaysDown`).
- **Cost.** One more search at a start, and a reading of the archived directory if the copy is behind. A shard whose members have all restarted, and reach no node with such an order, waits for one.
- **Beside it.** A folder that was known to be a copy took a peer's candidacy for the store's answer, though that peer stood only on `--without-archive` (`aKnownCopyTakesNoAnswerFromAPeerThatHasOnlyTheOperatorsWord`).
