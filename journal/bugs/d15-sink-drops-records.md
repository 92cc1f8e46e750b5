# D15: a large record, and those of a remade topic, vanished

- **Found by.** A model tester, whose part was the connectors.
- **How it showed.** A record too large for Hawser was in no dead letter topic and no log. 100 of a remade topic's 150 records were taken for redeliveries.
- **Cause.** Connect discards the future of a report that has already failed. An id has only topic, partition, offset and timestamp, and a repeat's metadata was not compared.
- **Fix.** Each bad record's offset is logged, and each report is awaited. The sink's writes ask the leader to
  compare metadata, so another record with an old id is a bad record. `hawser.topic.generations` gives a remade topic its own ids.
- **Rejected.** A digest in the id, with which all that the last release stored would be stored again after a reset. Storing a conflicting record under a longer id, with which a
  changed transformation would double a topic.
- **Tests.** `BadRecordsIT.aBadRecordThatIsTooLargeForTheDeadLettersStopsTheTask` and `aRecordOfARemadeTopicIsNotTakenForAnotherOfTheSameTime`.
- **Cost.** A transformation that gives a redelivery other headers now makes it a bad record. The comparison needs level 5.
- **What a second tester broke.** The first fix measured each bad record against the producer's limit. With `DropHeaders`, a model tester's record was small in the task and large in
  the dead letter, and vanished. Connect's source showed that any refusal which the producer makes at once is hidden: a smaller buffer, the worker's own limit, a missing right.
  So nothing is measured now. A report counts only if it is still under way when it returns. Otherwise it is sent again, and the third such answer fails the task.
  `BadRecordsIT.aBadRecordThatWasLargerBeforeItsTransformationStopsTheTaskToo` and `soDoesOneThatTheDeadLettersProducerRefusesForAnotherCause` failed before that.
  A letter that Kafka takes within those microseconds is now written twice.
- **The same in Connect's own stages.** A record that a converter or a transformation refuses never reaches the task, and nobody waits for its letter. So a tolerant sink
  that has either must have Connect log such a record's offset (`SettingsIT`).

## The remade topic's identical record

If the operator left the generation out, a record that equalled an old one in every byte was taken for a redelivery. No fix is possible within Connect's interface: by the source of 4.4.0, a sink
gets the same calls whether its topic stayed or was made again.

- **Fix.** `WorkerConsumer` takes the topic's id from the private fields of the task's consumer, and the task fails at its start where it cannot. The first topic of a name to reach a tenant claims the name with an
  append to `$hawser/claims` (`TopicClaims`). Its events keep the old ids, so nothing that an earlier release stored is written again. Any other gets `id_conflict`, and puts its id in its events' ids.
- **The same mistake elsewhere.** A topic that was made again under a running task was read from the old offset. The task now starts again when the id changes, and commits the id beside each offset (`OffsetNote`).
- **Rejected.** An `Admin` client, which needs the brokers' credentials in each connector, and may see another topic than the consumer did. The id in the metadata, with which each redelivery of an earlier release needs three tries,
  and a changed transformation looks like a new topic. A claim on each shard, since a key delimiter can put every reserved name on one.
- **Tests.** In `RemadeTopicsIT`: `aRecordOfARemadeTopicThatIsTheSameInEveryByteIsNewToo`, which was the expected failure, and `aTopicThatIsMadeAgainUnderARunningTaskIsReadFromItsStart`, with both of Kafka's group protocols.
- **Cost.** One append for each tenant and topic when a task starts, unless the verdict is committed. Below level 5, one refused append for each batch. The plugin depends on three private fields of Kafka's.
- **What a tester broke.** With one claim for a name, a model tester's second Kafka cluster lost it at the upgrade, and its old records were stored again under new ids. Each cluster now has its own claims
  (`RemadeTopicsIT.aClaimFromAnotherKafkaClusterChangesNoId`). So a record from another cluster that equals a stored one in id and bytes is a redelivery, as a mirror's should be.
  The same tester restarted a task in a store's outage, and it waited for its trimmed claim. The last verdict now goes with each offset (`aTaskMakesNoClaimWhoseVerdictIsCommitted`). It still waits after a reset, or for other tenants that its records choose.
  And a task read its notes only at its first delivery. If the topic was made again before that, they were gone, and it skipped the new topic's start. It now reads them as it gets its partitions (`PartitionsTest`).
- **A lost claim.** If a recovery lost a claim, and kept a later topic's events on another shard, the replay claimed the name and stored those again. A task now takes the name of each later topic that it knows before it fails, and so before the operator
  erases its notes (`SinkIT.aRestoreStopsTheSinkUntilItsOffsetsHaveGoneBack`). That delays the failure until the task has a partition, and while a trimmed claim's store is down.
- **Open** (`RemadeTopicsIT.aReplayAfterALostClaimStoresALaterTopicTwice`). The same, if no task knows the verdict: the offsets were reset first, the verdict was never committed, or records choose their tenant and the task has restarted. So too in a tenant that is frozen then.
  A claim on each stream's shard would close it, but a key delimiter puts all reserved names on one shard, so it needs a new rule of placement. Asking for each record's other id first would too, but that id does not rise, so the sink would need the archive for every record.
- **A topic with no claim.** A topic now claims its name when a task gets it, if the settings name the tenant (`RemadeTopicsIT.aTopicClaimsItsNameBeforeItsFirstRecord`). One that is made again still needs `hawser.topic.generations` below level 5,
  before its first record for a tenant that records choose (which that test expects), or after a restore that lost the claim. No fix exists if it was made again before this plugin first ran, since nothing that an earlier release stored names its topic's id.
