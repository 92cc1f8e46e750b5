# E9 and E10: the Kafka connectors stored wrong data, or stopped for everyone

- **Found by.** A model tester, whose part was the connectors.
- **How it showed.** Aborted payments were stored. Stored records were also dead letters. The source wrote past an event that Kafka refused. One erased stream stopped a tolerant
  sink, and a key that only reads made it skip a topic.
- **Cause.** Connect's unsafe defaults were accepted. One refusal condemned all of a tenant's later records. Kafka's refusals come late. The list of refusals that are a record's
  fault lacked `erased`.
- **Fix.** `UnsafeSettings` refuses such settings, at creation and at a task's start. Each record gets its own verdict, by a switch with no default. `Trials` holds events back
  behind a record that is its topic's largest yet.
- **Still open.** Without transactions, an event can still overtake a smaller record that is refused because the limit was lowered, or because of compression. A dead letter that is
  delivered again is judged again.
- **Tests.** `SettingsIT`, `SourceIT.anEventThatKafkaRefusesIsNotSkipped`, and in `SinkIT` the tests of erased streams, of a frozen tenant and of a credential that only reads.
- **Cost.** Existing connectors may need new settings. A source without transactions waits for each event of over 256 KiB.

## Later finds

Each test was seen to fail without its fix.

| Found by | What was wrong | Fix | Test |
|---|---|---|---|
| A model tester of the fix | `StringConverter` turned the Latin-1 keys `Müller` and `Möller` into one. | Its text with U+FFFD makes a bad record, even if the producer meant that character. Refusing the converter would stop every sink that has sound keys. | `SinkIT.keysThatStringConverterHasChangedAreNotMerged` |
| A model tester's lead | Under `{tenant}-{type}`, the type `bank-Paid` of `east` went to the topic of `east-bank`. | `{type}` is refused beside all tenants, and at a topic's start, where it could name Connect's own. A first fix only kept the separator out of tenants' names, and a second model tester showed that a type with a space still stopped the source for all. Escapes would rename topics in silence. | `SettingsIT` |
| The same | Metadata that is not UTF-8 was changed. | It goes in `hawser.metadata_base64`. | `EventMapperTest` |
| The same | A running source failed at a recovery, and advised `hawser.accept.loss`, which it had. | It follows again from its last cursor. | `SourceIT.aRecoveryStopsATaskThatLostItsOffsetButNotOneThatAcceptsLoss` |
| A model, by reading | With `StringConverter` for values, which may be the worker's, the source writes an array's address for the data. | `UnsafeSettings` refuses that. | `SettingsIT` |
| A model tester, whose part was the clients | A source without transactions that died in the outage went past the recovery in silence, since its last offset was before the cut. | Each offset names the history (`CopiedHistory`). A task that starts in another fails, unless it accepts losses. The cost is that it also fails if nothing was lost, and starts only once all its shards answer. | The same test of `SourceIT` |
