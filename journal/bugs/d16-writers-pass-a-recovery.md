# D16: imports and the Kafka sink went on past a recovery

- **Found by.** A model tester, whose part was time and long-running work.
- **How it showed.** An import exited with 0 and a hole, and its rerun left the stream as 1-10, 21-30, 11-20.
- **Cause.** Nothing tied a write to the history in which the earlier ones were stored.
- **Fix.** A write can name its shard's history, and the leader refuses it in any other. `HistoryGuard` does that for every importer, which also asks each shard again before it
  ends. The sink's settings name the histories that its offsets allow for, since a sink cannot read back what it commits with an offset. It checks them at its start, and every 30
  s.
- **Rejected.** A read with the last token, which a credential that only writes cannot make, and which races with the next write. Expected versions, which other writers of the
  stream would upset.
- **Still open.** Nothing is guarded below level 5.
- **Tests.** `ImporterTest.itNeitherGoesOnNorEndsWellAfterARecovery`, `ImportAndListTest.aGuardedAppendIsWrittenOnlyInItsHistory` and
  `SinkIT.aRestoreStopsTheSinkUntilItsOffsetsHaveGoneBack`.
- **Cost.** An import makes a call for each tenant and two for each shard. A recovery that lost nothing stops these writers too. A sink's task begins only once all its shards
  answer, which is every shard if records choose their tenant.
- **What a second tester broke.** With one node of `66bfdd3c` down, a model tester's import and sink stored nothing: they waited for every member to call the question too new. A majority now
  settles that (`BatchOutcomeTest.aMajorityThatIsTooOldSettlesAShardsHistory`).

## Past a put-back

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** With no archive, nodes that were put back take writes before their command has run. An import exited with 0 and without three lines, and the sink stored later records ahead of the lost ones.
- **Cause.** A put-back keeps the history's name until its recovery.
- **Fix.** A guard also names the shard's last [cold start](j24-accepted-loss-after-an-unseen-put-back.md), so any restart of all members ends it. The writer then asks how far the log was kept under its guard, and goes on
  only if that covers all that it knew of (`WrittenParts`). A sink's task waits for the recovery's name, and then fails.
- **Rejected.** The last token in each write, for which the leader would read its disk, or the archive, before each append.
- **Test.** `FeedsAcrossHistoriesTest.aWriterGoesOnAfterARestartOnlyIfItsWritesAreKept`.
- **Cost.** After a restart of all of a shard's members, each writer has one write refused, and asks one question.
- **What a tester broke.** Copies from before `cluster upgrade` list no cold start, and a model tester's import ended well with a hole. A node below level 5 now refuses a guarded write, and confirms nothing to a writer that has had a guard
  (`aGuardedWriteIsRefusedAfterAPutBackToBeforeTheUpgrade`, `ImporterTest`). If the level is raised again before the recovery, a writer that was idle throughout still passes.
- **A wrong first fix.** The waiting task never asked again, and so never failed. The tester's script showed that, and `PutBackIT` has it.
- **Open** (`PutBackIT`). A source without transactions that starts in that time is not told, if the loss is past its last offset. To mend both, the guard's text could go with each offset. Beside a sink's it fits only about 100 shards.
  A sink's task that starts between the put-back and its command knows nothing of what earlier tasks stored. It loses nothing, since it fails at the recovery, but the replay then comes behind what it has written.

## Leads that were tried

| Lead | Outcome | Test, seen to fail without the fix |
|---|---|---|
| `Importer` forgot an unknown outcome once a retry got `frozen`, `forbidden` or `unauthenticated`. | Real: it called events unstored that might be stored. It now ends as unknown, and the command exits with 3. A tolerant sink still makes such a record a dead letter. The leader looks for a repeat before it looks at a freeze, so that is wrong only if the first try arrives after the unfreezing. | `ImporterTest.aRefusalAfterAnUnknownOutcomeIsDefiniteOnlyIfEveryTryGetsIt` |
| `Importer.confirm` had no time limit in a sink's `put`. | Real. It keeps to the time of `flush`. | `ImporterTest.aFlushKeepsToItsTimeWhileARefusalWaitsForAShard` |
| A sink whose converters change gets `id_conflict` for redeliveries. | By reading, it does, and nothing is lost. But the message advised a new generation, which would store the topic twice. It now names both causes. | None |
| A guard missed a lost tenant whose shard needed no recovery. | Real. It now names the directory's history too, so any recovery of the directory stops these writers. A leader that is still copying that history cannot check it, and the writer's next question then does. | `GivenUpEventsTest.aGuardedWriterDoesNotGoOnInATenantThatTookALostOnesName`, `ImporterTest.itDoesNotEndWellAfterARecoveryOfTheDirectory` |
| Just after `cluster upgrade`, a node that is behind gave a false `lost_in_restore`. | Real by reading: it called the history unknown. A node now always names it, and says apart from that whether guards are taken. | `ImporterTest.aNodeThatHasYetToHearOfTheUpgradeReportsNoLossAndConfirmsNothing` |
| A recovery between the parts of an HTTPS import goes unnoticed. | Real. A part now takes the `history` of the reply before it, which is the guard's text, and the manual's example passes it on. For a caller that does not, no fix exists: its part has the same bytes as an import of its own, which must be stored after a recovery. | `ImportAndListTest.aPartIsStoredOnlyInTheHistoryOfThePartBefore` |
