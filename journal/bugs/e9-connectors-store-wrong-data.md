# E9 and E10: the Kafka connectors stored wrong data, or stopped for everyone

- **Found by.** A model tester, whose part was the connectors.
- **How it showed.** Aborted payments were stored. Stored records were also dead letters. The source wrote past an event that Kafka refused. One erased stream stopped a tolerant
  sink, and a key that only reads made it skip a topic.
- **Cause.** Connect's unsafe defaults were accepted. One refusal condemned all of a tenant's later records. Kafka's refusals come late. The list of refusals that are a record's
  fault lacked `erased`.
- **Fix.** `UnsafeSettings` refuses such settings, at creation and at a task's start. Each record gets its own verdict, by a switch with no default. `Trials` holds events back
  behind a record that is its topic's largest yet.
- **Still open.** Without transactions, an event can still overtake a smaller record that is refused because the limit was lowered, or because of compression. A dead letter that is
  delivered again is judged again. `hawser.topic={tenant}-{type}` can give two tenants one topic.
- **Tests.** `SettingsIT`, `SourceIT.anEventThatKafkaRefusesIsNotSkipped`, and in `SinkIT` the tests of erased streams, of a frozen tenant and of a credential that only reads.
- **Cost.** Existing connectors may need new settings. A source without transactions waits for each event of over 256 KiB.
