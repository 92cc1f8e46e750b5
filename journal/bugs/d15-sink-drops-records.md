# D15: a large record, and those of a remade topic, vanished

- **Found by.** A model tester, whose part was the connectors.
- **How it showed.** A record too large for Hawser was in no dead letter topic and no log. 100 of a remade topic's 150 records were taken for redeliveries.
- **Cause.** Connect discards the future of a report that has already failed. An id has only topic, partition, offset and timestamp, and a repeat's metadata was not compared.
- **Fix.** Each bad record's offset is logged, each report is awaited, and one that is too large for the dead letters' producer fails the task. The sink's writes ask the leader to
  compare metadata, so another record with an old id is a bad record. `hawser.topic.generations` gives a remade topic its own ids.
- **Rejected.** A digest in the id, with which all that the last release stored would be stored again after a reset. Storing a conflicting record under a longer id, with which a
  changed transformation would double a topic.
- **Still open.** If the operator leaves the generation out, a record that equals an old one in every byte is taken for a redelivery. Connect gives a task no topic id.
- **Tests.** `SinkIT.aBadRecordThatIsTooLargeForTheDeadLettersStopsTheTask` and `aRecordOfARemadeTopicIsNotTakenForAnotherOfTheSameTime`.
- **Cost.** A transformation that gives a redelivery other headers now makes it a bad record. The comparison needs level 5.
