# A feed pays for what it asks for

## The problem

A feed read its shard from the first entry, and every commit woke every request that waited on that shard. A new stream's first event took 78 s and 3.2 GB
from the archive after 600,000 entries. With 5,000 followed streams, only 70 of 200 events a second were delivered. Nobody could ask for one month,
or for some streams.

## What a filter does to a cursor

| Option | Verdict |
|---|---|
| A cursor works with any filter, as it does with any types | A reader who finishes March and then asks for April with that cursor gets nothing, and is not told. |
| It works with the same filter or a narrower one | Sound for one reader. But a group's worker with a narrower filter would move the others past their events. |
| **The filter is in the cursor, and any other is refused** | A position then knows its own feed, so its lag is exact, and a group needs no new field in its roster. |

**Wrong guess.** The first design had a cursor's `skip` count all events of an entry, so that it would mean the same under every filter. A client of the last release counts
only its stream's events, so a new client's cursor inside an atomic append would have made it skip. With the filter in the cursor, both count the feed's events.

A token only has to be checked. No page says that there is no more without a majority's proof, so a reader already reaches every committed append.

## Where an append ends

Each event says whether it is the last of its append that the feed carries. The client works that out, since it is the one that filters by type. A replica adds only the
places at which independent appends meet within one entry.

The mark alone is not enough. A page has one cursor, and a group can hand the second half of an append to another worker. We considered ending every page early at an append's end. That changes
pages for existing programs, and a group's first batch has one event. So `whole_appends` lets a page go past its limit.

## Skipping

| A feed of | Finds its next entry by |
|---|---|
| A stream | A search over its versions, in growing steps from the head. A reader that is past the trim treats a version that the store lacks as passed, so it never needs the archive. |
| A prefix with few streams | The same for each stream, in a heap |
| A tenant or a period | The tenant's rows in the index and in the base |

These are milliseconds for one of four tenants that share a shard, from `bench/feeds/run month`. One node and the reader shared three cores, with files in memory. Each cell has the
range of three reads, of which the first is cold.

| Read | 100,000 entries | 1,000,000 | The same, before the tenant's rows existed | 1,000,000, archived in a folder |
|---|---|---|---|---|
| An hour | 14 to 49 | 26 to 66 | 2,494 to 3,184 | 69 to 159 |
| March, which has ten times the events in the larger log | 57 to 100 | 397 to 614 | 4,582 to 4,821 | 281 to 474 |
| The year | 229 to 447 | 3,347 to 4,880 | 2,359 to 3,385 | 1,581 to 2,430 |
| A prefix of 3 streams | 8 to 27 | 5 to 16 | 4 to 10 | 8 to 24 |
| Usage | 3 to 16 | 4 to 34 | 1,607 to 2,437 | 2 to 19 |

The year first became slower, with 45% of the node's time spent on finding each entry's owner, neighbours' included. On a later build it took 1,889 to 2,215. Over HTTPS, from Python,
March took 402 to 545 and the hour 11. The command took 2.5 to 2.9 s and 0.7 to 0.8 s, with its start and no class cache.

A new tenant's first event took 60 ms after 150,000 archived entries and 29 ms after 600,000. A new stream's took 47 and 30. The store had a delay of 30 ms, and was never called. The
larger figures are from the node's first feeds, on cold code.

**Wrong guess.** At first each entry that was read in vain asked the index again, and only 64 streams were looked up. A prefix of 333 streams then took 12.5 s in the command, four times as long as Java took for the
whole feed. With 1,024 streams it takes 0.13 to 0.25 s in Java. Asking once in 64 entries leaves a prefix of 3,333 streams at 3.8 to 4.6 s. That is still twice the whole feed, probably because pages with few events are not
fetched ahead. Only an index by prefix would mend it.

## Waking

| Option | Verdict |
|---|---|
| The commit path hands over each entry's streams | It would need an object for each entry, on the loop, for shards with no reader too. |
| Each woken request looks at its stream's head | Cheap, but still followers times commits. |
| **One watcher for a replica reads each new entry once, off the loop** | To the replica it is a single wait. It reads an entry's streams only if somebody waits for some of that tenant's. |

A request that is not woken may skip all that the watcher has passed, so a missed wake would be a silent skip. Three races lead there: an entry passes between a request's scan and its wait,
it has been forgotten by then, or it was passed unread just before its first follower came. Bugs planted in all three survived the simulator, whose tasks take no time. So the matching is a
class of its own, `Waiters`, with a random test that catches them.

One run of `bench/feeds/run streams 10 1000 10000`, on three cores, at 1,000 appends a second:

| Followers | 10 | 1,000 | 10,000 |
|---|---|---|---|
| The node's CPU for an append, µs | 566 | 628 | 623 |
| Delivery, median and p99, ms | 1.5, 4.4 | 1.5, 4.6 | 1.6, 6.5 |

Each follower still asks again every 5 s, which bounds how long a stale replica can hide. At lower rates of appends that is a larger share of the cost.
