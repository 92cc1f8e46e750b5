# Listing streams, and importing events

## The problem, and how we knew

In a trial, a tenant could find its streams only by reading its whole feed, since the index held only hashes of their names. Bringing in
old events meant writing a program.

## Where names live

| Option | |
|---|---|
| A hidden stream of names, appended to with each new stream | Not built. It is a second write, often on another shard, and old data has none. |
| A cache, filled from the log by the first listing | Not built. That listing reads every event, and the heap grows with the streams. |
| Index the entries that begin a stream, and read each for its name | Not built. The order is that of creation, so a prefix is a scan, and each name is a random read. |
| A second store, with keys of any length | Not built. It needs its own checks, parity, merges and recovery. |
| **A fourth section of the index, with names cut into rows of fixed width** | Chosen. |

A row holds 47 bytes under the tenant's id, and a longer name goes on under a hash of what came before. So the rows make a trie, and everything that the
index does for rows serves them. An entry that does not begin a stream pays one comparison. Old data needs no code, because an index of another
format is rebuilt from the log. **That is also the price: the first start after the upgrade reads the whole log.**

Each shard answers after a quorum read. A wide tenant's page asks each shard for twice its share and 16 more, and ends where the first shard that has more ends.

## Import

A stream has one append under way, which takes all that has gathered for it. Nothing is sent until 24 MiB has, so interleaved streams still make large appends.
A file of progress was rejected: ids already make a second run safe, and such a file can be wrong. The price is that a second run costs about as much as the first.

A refused append is halved until one event is left, which names the line. That also makes a line that is there twice harmless, however the appends fall.

Sending a stream's next append before the last is answered, at an expected version, would speed up a single stream. It was not built: if another
writer adds exactly as many events as the append that it displaces, the next one lands out of order.

## What we measured

One VM with 8 AMD EPYC cores held three nodes and the caller. Times include the command's start of about 1 s, and the first file met cold nodes.
Events had 200 bytes of data unless it says otherwise.

| Import | Seconds, in three runs | Events a second |
|---|---|---|
| 1,000,000 to 40,000 streams, skewed, on 4 shards | 15.5, 16.6, 19.7 | 51,000 to 65,000 |
| The same, flat | 12.3, 13.9, 15.2 | 66,000 to 81,000 |
| 1,000,000 to as many streams, on 1 shard | 19.6, 19.8, 21.3 | 47,000 to 51,000 |
| The same on 64 | 14.8, 19.6, 19.0 | 51,000 to 68,000 |
| 1,000,000 to one stream | 17.1, 19.0, 20.3 | 49,000 to 58,000 |
| 300,000 of 2 KB to 1,000 streams | 6.3, 7.1, 7.8 | 38,000 to 48,000 |
| 200,000 of 2 KB to one stream | 9.9, 9.7, 9.8 | 20,000 to 21,000 |
| The first file again | 9.9, 12.2, 12.1 | 82,000 to 101,000 |

The two files of 2 KB events miss the goal of 50,000 a second, and two others did in their worst run. The one stream waits about 24 ms for each megabyte.

An import was killed twice, and a node was killed during its third run. All 1,000,000 events were then read back once, in their streams' order.

| Listing from Java, median ms | At first | With a cursor, two runs |
|---|---|---|
| A page of 1,000, of a million streams on one shard | 12.4 | 9.8, 9.9 |
| The same on 64 shards | 13.0 | 9.2, 10.1 |
| All of the million on one shard | 11,700 | 7,700, 8,300 |
| Ten streams, on that same shard, from a client that has just started | 6.3 | 7.0, 5.1 |

## What went wrong

- Each name first cost a checked binary search. A cursor gained less than we guessed; we did not profile what is left, which includes a lookup of each stream's head.
- A memtable first kept each row as an object, which lengthened the collector's pauses. They are now in one array.
- A JSON parser for each line is 60% of what the importer allocates, and removals from the client's table of calls were 15% of its CPU. The second is not mended, and the first is now spread over cores.

## Parsing once, and over HTTP

A profile of 300,000 events of 2 KB put 5.9 s of a run of 8.2 on the main thread. It parsed each event twice: with its line, and again in the client.
Now other cores parse the lines, in batches, and the client does not check them again. A run of that file then took 5.1 s, on another cluster of the same VM.
[The table of features](features.md#groups-imports-and-listings-join-the-table) has each shape. One stream is still bound by a commit for each megabyte.

| Over HTTP | |
|---|---|
| Stream a body of any length | Not built. A connection holds one whole body, which its memory, deadlines and refusals all rest on, and a proxy buffers it anyway. |
| **A body of up to 2 MiB, through the same `Importer`** | Chosen. `split` makes the parts. One caller's parts do not overlap, so it is the slowest of the three ways. |

The key is checked before any line is, since one body can make thousands of appends.
