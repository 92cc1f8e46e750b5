# The batch call

## The problem

A metering service writes small events to many streams, and each append paid for a request of its own. The TypeScript client reached 7,000 to 8,000 such
appends a second, against a target of 20,000. One request had to carry many, without letting a stream's events change places when some fail and are sent again.

## Keeping a stream's order

| Option | Verdict |
|---|---|
| Start a stream's next append when the last has committed | Not built: 1,000 appends to one stream would take 1,000 commits. |
| Merge a stream's appends into one | Not built: a new event before a stored one would be a conflict, where alone they are a write and a duplicate. |
| Start the next when the last has a place in the log | **Chosen.** An entry commits only with those before it in its term. |

A duplicate or a conflict is no entry, so it waits for the commit before it. Otherwise a duplicate would let a third append go while the first was still open.
The price is that a leader's failure can leave several appends of one stream unknown. A lost reply does that in any design.

## Splitting and retrying

We planned to split a batch by leader, and split it by shard. Leases, hints and the search for a leader are all by shard, so each part is routed as an append is. Parts
for one node still share frames. It does cost a wide tenant: the nodes took 81 to 103 µs an event on eight shards and 43 to 58 on one, in the runs below. Part of that
is forwarding, since a node passes on every part of a batch that spans shards, its own too.

A retry sends the whole part again, and `BatchTally` keeps each append's best result. Sending only the rest would save comparisons, but two attempts can be under
way at once, and each reply would have to be matched with its own subset.

Batches write nothing new unless they are packed, so we first allowed them at any level. An older leader does not know the request, though, and a caller then waited out its deadline.
They now need level 4, and the Java client gives up as soon as every member has called a request too new. The importer and the TypeScript client then send single appends.

## What it gains

Three nodes and the caller shared eight cores, with files in memory. Old and new ran in turn, three times.

| Load | Single appends | Batches |
|---|---|---|
| TypeScript, 256 callers, events of 100 bytes, a tenant on eight shards: events a second | 10,200 to 12,500 | 27,200 to 29,400 |
| The nodes' µs for each | 210 to 276 | 81 to 103 |
| The same on one shard, where the client also calls the leader | 11,300 to 12,400 | 28,200 to 35,000 |
| The nodes' µs for each | 198 to 257 | 43 to 58 |
| One caller, which never makes a batch, but calls the leader | 660 to 900 | 630 to 1,050 |
| `hawser import` of 200,000 streams of one event, seconds | 4.1 to 4.7 | 2.6 to 2.8 |

The TypeScript runs were 2.5 s each, on nodes that did not yet pack appends into shared entries. We did not measure the `Hawser-Leader` header by itself under load.

With packing, one run of 4 s at 30,000 events of 400 bytes a second took the nodes 133 µs for a single append and 66 for an event in a batch of 100.
That is half, and **the target of a third is missed** in that run. It had only 4 s of warm-up, so it includes compiling.

## What follows a conflict

**Wrong guess.** The clients took a version conflict as proof that no try would write the rest of its stream, and called the rest `skipped`. A delayed first try disproved that:
the caller stored the refused event at the right version, and the late try passed it as a duplicate and wrote the next. Only an id conflict lasts. After any other failure,
an append that some try may have carried is `outcome_unknown`.

## Each call's time

These are medians in ms of one second of calls, one at a time, with events of 1 KB. Three cold nodes and the caller shared three cores of a busy machine, so compare only within the table.

| Call | Java | HTTPS |
|---|---|---|
| A batch of 2 | 7 | 14 |
| A batch of 1,000 streams; its retry | 68; 110 | 178; 177 |
| A batch of 1,000 appends to one stream; its retry | 52; 287 | 133; 387 |
| An atomic append to 2 streams; to 100 | 5; 7 | 8; 16 |
| An event by its id, of 1 KB; of 1 MB | 3; 16 | 7; 40 |

On eight cores, each of the commands `batch`, `atomic` and `event` took 0.6 to 1.1 s, and `append` 0.5 s. The worst gap is the retry of many appends to one stream, whose comparisons run one after another.

## HTTPS

**Wrong guess.** We expected JSON to be most of what HTTPS adds. In a profile of one node, parsing was 10% of its time with batches of 100, and 7% with single
appends of 2 KB; both had binary data. With single appends, writing the reply to its socket was 19% and waiting for sockets 11%. So we left the parser alone. With no forwarding,
an append took that node 102 and 126 µs over HTTPS, the second under the profiler, and 46 through the Java client.

## An event by its id

This is a read whose id the replica first turns into a version, with the index that finds retries. So it has a read's rules for tokens, freshness and the archive, and none of its own.
The entry is read twice for that.
