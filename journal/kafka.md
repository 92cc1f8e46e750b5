# Connectors for Kafka Connect

A billing team that tries Hawser usually has its events in Kafka already. [The manual](../docs/using/kafka.md) says what the connectors do.

## The sink's ids

Topic, partition and offset name a record only until the topic is deleted and made again. With that id, a test that sent the same payment to
both topics found one event: the second was taken for a redelivery, with no error. Kafka's topic id would tell them apart, but Connect does
not give it to a task. An admin client would need its own credentials, and could not say which topic a record in hand came from. A prefix that
the operator changes is not safe by default. The record's timestamp is stored in Kafka's log and costs nothing, so it is part of the id. The
price is that a transformation which stamps records with the present time defeats the ids.

## Writing

The sink uses the client's `Importer`, which already keeps one append under way for each stream, packs appends up to the limits, and halves a
refused one. Halving also settles a redelivery that interleaves partitions in another order, which Hawser refuses as a whole. A call that appends
to many streams would go into `Importer`, and an event's own time into `RecordMapper` and `EventMapper`.

The first version stored each delivery before it returned, which needs no care for offsets or rebalances. But Connect delivers 500 records at
a time, so a task could never pass 500 records for each commit. `Batcher` now joins deliveries, up to 5,000 records or 20 ms, and stores
them as soon as a poll is empty. Records a second, for one task, with everything on four shared cores and one run each:

| Records | Each delivery by itself | Joined |
|---|---|---|
| 200 bytes, a new key each, cold JVMs | 18,400 | 23,300 |
| 200 bytes, 10 keys | 61,400 | 101,000 |
| 200 bytes, a new key each | 38,600 | 57,700 |
| 2 KB, 10 keys | 33,500 | 35,100 |
| 2 KB, a new key each | 27,100 | 28,900 |

Large records gain little. In a profile of the first version, checking their JSON took about 40% of the worker's samples, and records of 100 KB
went at 79 MB a second. A writer thread that overlaps polls with commits was not built, since more tasks do that: over 256 shards, the first version
carried 31,400 with one task and 62,600 with four.

## Which refusals are a record's fault

With `errors.tolerance=all`, treating every refusal as a bad record would move a whole topic to the dead letter queue when a credential is
wrong. So a refusal about the tenant counts against a record only if records choose their tenants. Hawser gives the same answer for a missing
tenant and a forbidden one, so the connector cannot be more exact.

## The source's offsets

Connect wants an offset on every record, and a cursor over 4,096 shards is up to 55 KB with a checksum. Connect reads only the offsets
that it commits, so `CursorOffset` makes its text when it is read. One Connect partition for each shard would also be cheap, but it would
take cursors apart, and lose their check of the cluster and the feed. Over 256 shards the source carried 39,000 to 44,000 small events a second.

There is no setting to start at the end. Connect saves an offset only with a record, so a task that restarted before its first event
would take a new end, and skip what came between. The operator gives a cursor instead. For a like reason the offset's partition does not name
the feed: a connector that is turned to another feed or cluster fails, and does not quietly start again.

Accepting a restore's loss is off by default, because Kafka then holds events that Hawser does not, and someone must know that.

## The source's timestamps

At first a record's timestamp was its event's `occurred_at`, so that a round trip kept it. That lost events on a broker with default limits. Of 101 events that
had occurred 30 days before, retention deleted all at its next check. One event dated tomorrow failed the task, since Kafka 4 refuses a timestamp over an hour ahead.
The time of the append would do the same to any backlog older than the retention. So the producer sets the timestamp, and both times are headers.

## Tests

Each of these changes was planted, and failed its test: an id without the timestamp, committing the offsets of held records, and a
batch's last cursor on all of its records.

One guess was wrong. In exactly-once mode, `errors.tolerance=all` does not skip a record that Kafka refuses, because the refusal spoils the
transaction. That showed when the manual's commands were run on Kafka 4.0.2.
