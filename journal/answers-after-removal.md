# What calls answer after a removal

## The problem

Readers were promised every event. After a removal they must neither see removed events nor skip them in silence. That includes Java clients of
`dd38d47e`, which ignore any field at the end of a reply. A shard with no removal should pay nothing.

The options below were compared by argument, not measured.

## Telling readers

| Option | Verdict |
|---|---|
| Refuse every feed that meets a removed event. | One erased customer would stop every replay of the tenant. |
| Send a placeholder event. | Handlers would bill it, or fail to parse it. |
| Add a field to the page. | Earlier Java clients would skip in silence. |
| Have new clients ask with a new kind of request. | Earlier nodes refuse it during an upgrade, so clients would have to know the level. |
| **Send the page behind a fixed refusal.** | Chosen. An earlier client stops at the refusal, and a new one reads on. Pages with no gap keep their bytes. |

HTTP has no version to go by. There the page only gains `first_kept` or `gaps`, and a program that ignores them does skip. The changelog says so.

A forward read from an expired version is refused, and one from the start is not. So a reader whose next page expires gets an error, and
the code that fetches pages ahead needed no change. An erased stream stays in listings, with version 0. Leaving it out would make a page's work unbounded.

## What it costs

Each append's lookup and each page reads the replica's `Rulings`, which is one field. An erased stream is a head, which both read anyway. A feed looks up a stream's
head only for entries before the shard's last removal, so a reader that keeps up does not. Where a whole feed has expired, one gap passes all of it.

The cost to a shard with no removal was not measured.

These figures are from one run of `c60fdff1`, with three nodes, one shard and an archive in a folder. The machine's 32 cores had a load average near 90, so they
show only the order of size. Each of four tenants had two streams of 10 events and one of 100,000, of 200 bytes each, in appends of 10. Three tenants were erased stream
by stream, and one expired. Java's and HTTPS's reads are medians of 101, and their feeds the second of two passes. The rest are single calls.

| Call | Java | HTTPS | The command, with its start |
|---|---|---|---|
| Erase 10 events | 39 ms | 66 ms | 2.4 s |
| Erase 100,000 | 116 ms | 38 ms | 1.8 s |
| Read an erased or expired stream of either size, before or after the purge | 4 to 6 ms | 3 to 6 ms | 0.8 to 1.0 s |
| A tenant's feed past all of its erased events, before the purge | 473 ms | 376 ms | 1.3 s |
| The same after it | 197 ms | 180 ms | 1.4 s |
| The feed of the tenant that expired, before or after | 4 to 6 ms | 6 to 10 ms | 0.8 to 0.9 s |
| Purge all 400,080 events | | | 12.6 s |

A feed reads every erased entry to pass it, so that time grows with the stream. Erasing and reading do no work for each event.

## A wrong guess

The first version took a cursor to be unaffected by removals. But a cursor inside an entry counts the entry's events that it has passed. Once an
earlier section of that entry was erased, the same count passed kept events. A gap now says how many events it stands for, and those still count.
A feed by time cannot know that number, since a stub has no `occurred_at`. It stops only between such entries, and an older cursor may repeat some events.

## Exports

A stub comes before its removal, so both verifiers remember the streams that owe one, and refuse at the shard's end. An export strips what is only hidden, too.
But a removal after its checkpoint cannot be in it. An erasure therefore fails the export. Expiry cannot, or a long export of a tenant with a retention would never end.
So such an export keeps the expired events that are not yet purged.

## Retries of expired events

A purged event leaves a keyed hash of its id, and no salt. Its content cannot be compared, so any event with that id is a duplicate. Answering `erased`
instead would also prevent a second bill, but a writer could no longer tell that its event had been saved.

## Stored usage

Nothing keeps a stream's bytes, so only the removed entries can say how much went.

| Option | Verdict |
|---|---|
| The purge counts, and leaves the total in the store. | That is only the store's word, and an interrupted purge loses it. |
| The removal's entry carries the count. | Exact, and cheap to read. But the leader would have to read the stream from the archive before erasing it, while appends go on. It is the next thing to try. |
| Refuse the call until a replica has counted. | It would take the appended totals, which bills rest on, away for hours. |
| Count a bounded part in each call, and answer with that. | Chosen at first. It was too high for large tenants, and [is now refused until it is exact](bugs/e5-usage-counts-removed-events.md). |
