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
- **Sixteen restarts** made an idle import report a put-back, since a log lists only so many. It still cannot show that the writes are kept, so the writer stops, but says that (`ImporterTest.moreRestartsThanALogListsAreNotCalledAPutBack`).
  `FeedsAcrossHistoriesTest.butNotAfterMoreRestartsThanTheLogLists` expects that stop. A token would show it, but needs a read of the disk or the archive for a credential that only writes.

## Connectors that start between a put-back and its command

**The sink** knew nothing of what earlier tasks had stored, so the replay came behind what it wrote then.

- **Fix.** Each offset's note has a `WriteMark`: how much of each shard's log the task relied on. A task that gets the partition writes only once the logs cover it. A running task hands its own on in the same way, which replaced a flag.
- **The name that had to be set twice.** A put-back's command recovers the directory first, and the waiting task failed then, with a name that the shards' recovery changed. In 3 of 5 runs the replay failed again, and nothing was lost.
  The task now waits while a shard that lacks something has its old name. If the put-back lost nothing that the task knew of, it can still fail early, and a restart gives the final name.
- **Tests.** `PutBackIT`, whose expected failure this was, and `WriteMarksTest`.
- **Cost.** About 8 characters for each shard in each offset's note. Where those have no room, the note has a digest, and a task that starts after a restart of all of a shard's members needs an operator. So does one that starts after 16.
  A task that gets a partition after such a restart waits for those shards' answers.
  A model tester showed that on 700 shards: one task's restart during a restart of all nodes failed every task. That is open (`WriteMarksTest.aTaskOfManyShardsBeginsAfterARestartThatLostNothingToo`), since going on would pass a put-back, and 4,096 lengths fit no note. Noting only the shards that were written to would spare sinks with few tenants, and was not tried.
- **Rejected.** The marks in a reserved stream, which a credential that only writes cannot read. Marks of only the latest shards, which would pass a put-back of the others.

**A source without transactions** was never told. It trusted its cursor once it had caught up, and the later recovery kept all that the cursor had passed.

- **Fix.** It no longer does. Any recovery stops it, as it does the sink, unless it accepts losses (`PutBackIT`).
- **Cost.** A recovery that lost nothing stops a running source too. So does `cluster upgrade` to level 5, on a cluster that was ever restored or recovered.
- **What remains** is that it copies new events until the command has run (`PutBackIT` expects that). Nothing is skipped. No fix keeps it running through a power cut. Take two runs, in which all nodes and the worker stop at the same offset. In one, the task had copied
  one more event, and a put-back loses that. In the other there was none, and the nodes only restart. The new task gets the same offset, and the same answers from Hawser. It cannot read the topic, and Connect stores an offset only after a record, so no task can
  note beforehand how far it will go. To stop in the first run it must stop in the second, where KC6 has it wait and go on.
  A second reader checked this, and named what would break its premises: a note of the task's own, stored ahead. In Hawser that needs a key that writes, and the put-back loses it. In Kafka it needs marker records in some topic. Both were rejected.

## Leads that were tried

| Lead | Outcome | Test, seen to fail without the fix |
|---|---|---|
| `Importer` forgot an unknown outcome once a retry got `frozen`, `forbidden` or `unauthenticated`. | Real: it called events unstored that might be stored. It now ends as unknown, and the command exits with 3. A tolerant sink still makes such a record a dead letter. The leader looks for a repeat before it looks at a freeze, so that is wrong only if the first try arrives after the unfreezing. | `ImporterTest.aRefusalAfterAnUnknownOutcomeIsDefiniteOnlyIfEveryTryGetsIt` |
| `Importer.confirm` had no time limit in a sink's `put`. | Real. It keeps to the time of `flush`. | `ImporterTest.aFlushKeepsToItsTimeWhileARefusalWaitsForAShard` |
| A sink whose converters change gets `id_conflict` for redeliveries. | By reading, it does, and nothing is lost. But the message advised a new generation, which would store the topic twice. It now names both causes. | None |
| A guard missed a lost tenant whose shard needed no recovery. | Real. It now names the directory's history too, so any recovery of the directory stops these writers. A leader that is still copying that history cannot check it, and the writer's next question then does. | `GivenUpEventsTest.aGuardedWriterDoesNotGoOnInATenantThatTookALostOnesName`, `ImporterTest.itDoesNotEndWellAfterARecoveryOfTheDirectory` |
| Just after `cluster upgrade`, a node that is behind gave a false `lost_in_restore`. | Real by reading: it called the history unknown. A node now always names it, and says apart from that whether guards are taken. | `ImporterTest.aNodeThatHasYetToHearOfTheUpgradeReportsNoLossAndConfirmsNothing` |
| A recovery between the parts of an HTTPS import goes unnoticed. | Real. A part now takes the `history` of the reply before it, which is the guard's text, and the manual's example passes it on. For a caller that does not, no fix exists: its part has the same bytes as an import of its own, which must be stored after a recovery. | `ImportAndListTest.aPartIsStoredOnlyInTheHistoryOfThePartBefore` |
| A guard whose sender threw never answered that question again. | Real, though only a test's sender throws. | `ImporterTest.aQuestionWhoseSendingThrewIsAskedAgain` |
| A worker's own `consumer.auto.offset.reset` or `consumer.enable.auto.commit` was not seen. | Real. A task now reads both from its consumer's private fields, and refuses them. | `WorkerConsumerTest` |
| On a restored cluster of 4,096 shards, a part of an HTTPS import got 413 for the `history` that it had been given. | Real, as a model tester showed. The text now has each pair of names once, as a sink's note does. | `ImporterTest.theTextOfTheWidestGuardFitsARequest` |

These were only read, and nothing was changed:

| Lead | Reading |
|---|---|
| `metadata_base64` does not import. | Real. The line is refused, and `--ignore` leaves the field out. Only a client of one's own can store such metadata. |
| A worker's `leave` after a recovery has lost its joining | It is not told of the loss, but it reads no more, and an unsaved batch is called fenced. A worker that left a moment before the recovery learns as little. |
| A fenced save in a recovered tail | It would be [a refused append that a recovery stores](recovery-stores-a-refused-append.md), which is open. |
| Two plain `saveAsync` calls at once that both end as unknown | Only one id is kept, so the other save can land after a reset, as any unknown write can. |
| Exports beside erasures | An export fails if a stream that it has yet to read is erased, as the manual says. A tenant that erases more often than an export takes can go without one. |
