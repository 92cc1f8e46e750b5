# E9 and E10: the Kafka connectors stored wrong data, or stopped for everyone

- **Found by.** A model tester, whose part was the connectors.
- **How it showed.** Aborted payments were stored. Stored records were also dead letters. The source wrote past an event that Kafka refused. One erased stream stopped a tolerant
  sink, and a key that only reads made it skip a topic.
- **Cause.** Connect's unsafe defaults were accepted. One refusal condemned all of a tenant's later records. Kafka's refusals come late. The list of refusals that are a record's
  fault lacked `erased`.
- **Fix.** `UnsafeSettings` refuses such settings, at creation and at a task's start. Each record gets its own verdict, by a switch with no default. `Trials` holds events back
  behind a record that Kafka may refuse.
- **Tests.** `SettingsIT`, `SourceIT.anEventThatKafkaRefusesIsNotSkipped`, and in `SinkIT` the tests of erased streams, of a frozen tenant and of a credential that only reads.
- **Cost.** Existing connectors may need new settings.

## What the first fix left

| What was wrong | Fix | Test | Cost |
|---|---|---|---|
| Without transactions, an event overtook a record that was refused because the limit was lowered, or because of compression. | No size shows what Kafka will take. So each stream has one record under way at most. | `SourceIT.anEventThatKafkaRefusesIsNotSkipped`, its last part | One event of a stream for each round trip and `linger.ms`. Workers with transactions do not pay it. |
| A dead letter that came again after a crash was judged again, and stored if its tenant had been unfrozen. | The task first commits the bad offsets in its offset's metadata (`OffsetNote`), and a later task keeps to them. | `BadRecordsIT.aDeadLetterIsNotStoredWhenItComesAgain` | A commit in Kafka for each 200 bad records, and for each batch that has any. |

A crash between a batch's writes and that commit can still store a refused record behind a later one of its stream, if its tenant was unfrozen within that batch. It is then no dead letter.

## Later finds

Each test was seen to fail without its fix.

| Found by | What was wrong | Fix | Test |
|---|---|---|---|
| A model tester of the fix | `StringConverter` turned the Latin-1 keys `Müller` and `Möller` into one. | Its text with U+FFFD makes a bad record, even if the producer meant that character. Refusing the converter would stop every sink that has sound keys. | `BadRecordsIT.keysThatStringConverterHasChangedAreNotMerged` |
| A model tester's lead | Under `{tenant}-{type}`, the type `bank-Paid` of `east` went to the topic of `east-bank`. | `{type}` is refused beside all tenants, and at a topic's start, where it could name Connect's own. A first fix only kept the separator out of tenants' names, and a second model tester showed that a type with a space still stopped the source for all. Escapes would rename topics in silence. | `SettingsIT` |
| The same | Metadata that is not UTF-8 was changed. | It goes in `hawser.metadata_base64`. | `EventMapperTest` |
| The same | A running source failed at a recovery, and advised `hawser.accept.loss`, which it had. | It follows again from its last cursor. | `SourceIT.aRecoveryStopsATaskThatLostItsOffsetButNotOneThatAcceptsLoss` |
| A model tester, whose part was the clients | With `auto.offset.reset=latest`, the advised reset after a recovery skipped the lost records, and those that waited. | `UnsafeSettings` refuses it. | `SettingsIT` |
| A model, by reading | With `StringConverter` for values, which may be the worker's, the source writes an array's address for the data. | `UnsafeSettings` refuses that. | `SettingsIT` |
| A model tester, whose part was the clients | A source without transactions that died in the outage went past the recovery in silence, since its last offset was before the cut. | Each offset names the history (`CopiedHistory`). A task that starts in another fails, unless it accepts losses. The cost is that it also fails if nothing was lost, and starts only once all its shards answer. | The same test of `SourceIT` |

## What a last tester broke

A model tester, whose part was the clients, found these.

| How it showed | Cause and fix | Test |
|---|---|---|
| A tenant was unfrozen within a tolerant sink's batch, and the task restarted. It stored record 1 behind record 955. | Later records were stored before the refused one's verdict was committed. After such a refusal the batch now only searches that stream for repeats, and its other records are bad too. Committing each verdict at once would take a commit for each record. | `ImporterTest.noSkippedEventIsOvertakenIfItsRefusalCanBeLifted` |
| A source with `StringConverter` and a router wrote `[B@77a96897`. | Any transformation was taken to make the value text. Of Kafka's own, only `Cast` counts now. | `SettingsIT` |
| After Kafka had truncated a partition, a tolerant sink dropped every new record below a bad one's offset. | What it knew of offsets outlasted their records. It forgets that once the consumer goes back. | `PartitionsTest.noVerdictOutlastsATruncationOfItsPartition` |
| With `exactly.once.support=required` on a standalone worker, events overtook a refused one. | The task believed the setting. It now holds records back until it sees a transaction, and fails when it sees none. With `transaction.boundary=interval` its first interval is slow. | `SourceIT.aTaskBelievesInNoTransactionsUntilItSeesThemAndGoesOnFromItsLastRecord` |
| A paused source copied events that had been erased and purged during the pause. | Its follower had fetched them. The task now fetches again what it has not sent 5 s after its last batch, so a slow source opens its feed that often. | `SourceIT.aRestoreThatLostCopiedEventsStopsTheTaskUntilThatIsAccepted` |
| `JsonConverter` stored 18446744073709551615 as -1 under a null schema. | Only keys were checked for a schema. Such a value is a bad record too. | `SinkIT.aConvertersStructuresBecomeJson` |
| An event overtook a refused one of another type, if a router joined their topics. | A stream had one record under way for each topic. It now has one in all. | `SourceIT.aTaskBelievesInNoTransactionsUntilItSeesThemAndGoesOnFromItsLastRecord` |
