# D15: a large record, and those of a remade topic, vanished

- **Found by.** A model tester, whose part was the connectors.
- **How it showed.** A record too large for Hawser was in no dead letter topic and no log. 100 of a remade topic's 150 records were taken for redeliveries.
- **Cause.** Connect discards the future of a report that has already failed. An id has only topic, partition, offset and timestamp, and a repeat's metadata was not compared.
- **Fix.** Each bad record's offset is logged, and each report is awaited. The sink's writes ask the leader to
  compare metadata, so another record with an old id is a bad record. `hawser.topic.generations` gives a remade topic its own ids.
- **Rejected.** A digest in the id, with which all that the last release stored would be stored again after a reset. Storing a conflicting record under a longer id, with which a
  changed transformation would double a topic.
- **Still open.** If the operator leaves the generation out, a record that equals an old one in every byte is taken for a redelivery. 
  `SinkIT.aRecordOfARemadeTopicThatIsTheSameInEveryByteIsNewToo` shows it, as an expected failure.
- **Tests.** `SinkIT.aBadRecordThatIsTooLargeForTheDeadLettersStopsTheTask` and `aRecordOfARemadeTopicIsNotTakenForAnotherOfTheSameTime`.
- **Cost.** A transformation that gives a redelivery other headers now makes it a bad record. The comparison needs level 5.
- **What a second tester broke.** The first fix measured each bad record against the producer's limit. With `DropHeaders`, a model tester's record was small in the task and large in
  the dead letter, and vanished. Connect's source showed that any refusal which the producer makes at once is hidden: a smaller buffer, the worker's own limit, a missing right.
  So nothing is measured now. A report counts only if it is still under way when it returns. Otherwise it is sent again, and the third such answer fails the task.
  `SinkIT.aBadRecordThatWasLargerBeforeItsTransformationStopsTheTaskToo` and `soDoesOneThatTheDeadLettersProducerRefusesForAnotherCause` failed before that.
  A letter that Kafka takes within those microseconds is now written twice.
- **The same in Connect's own stages.** A record that a converter or a transformation refuses never reaches the task, and nobody waits for its letter. So a tolerant sink
  that has either must have Connect log such a record's offset (`SettingsIT`).

## Why the remade topic is still open

No fix is possible within Connect's interface for a sink. Take two runs of the manual's steps: stop, reset the offsets, resume. In one the topic stays, and in the other it is made again
with the same records. By the source of Connect 4.4.0, the connector and its task get the same calls with the same arguments in both. `SinkRecord` has no topic id and no leader epoch,
`SinkTaskContext` has only names, and `alterOffsets` is called alike. One run must store nothing, and the other everything. To refuse both would also refuse a crash before the first commit.

A fix outside that interface is possible, and was not built. It needs two parts:

1. **The topic's id.** The task could read it from its consumer's private fields, which any release of Kafka may change. Or an `Admin` client could ask for it, which needs the brokers'
   addresses and credentials in each connector's settings, or an interceptor that hands over the consumer's.
2. **A place for it.** In the event's id, it would have all that earlier releases stored written again after a reset. In the metadata, it would make those redeliveries conflicts, so each
   would have to be tried again without it.
