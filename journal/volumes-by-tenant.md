# Volumes by tenant and stream

## The problem

A volume was one object in log order. A stream with a thousandth of its shard read at about 30 events a second from a store that takes 30 ms, and fetched a thousand bytes for each.
Erasing one tenant would have rewritten all its neighbours. Three other costs grew with age: every trimmed stream stayed on the nodes, tables stopped merging at 128 million rows, and a verify read everything.

Reads and cold streams now meet their targets. **Random ids and the cost of archiving do not.** [Formats](../docs/reference/formats.md#volumes-tables-and-bases) has the bytes.

## Choices

Only the chosen options were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What a page holds | Whole entries | Sections, or bodies without headers | A read needs no second object. The price is that one section of a packed entry fetches the rest. |
| A page's size | It ends with a stream once it has 8 KiB, and anywhere at 64 KiB | 4 KiB | It compresses better, and the index has half the rows. |
| How a version finds its page | By a number, and one row for each page | Its hash in each version's row | That would be 45 bytes for each small event, written again by each merge. One row is also one place for a purge to change. |
| What a signer checks | That each entry lies once, among its own tenant's | The leader's very bytes | It need not compress. |
| Large merges | Four million rows with each base, by ranges of keys | Tables divided by key for good | The result is an ordinary table, so readers did not change. |
| Heads past the budget | Keep the filters, and fetch leaves | Keep everything | Calls on those streams then need the store. |

## Compression

Invented events with their real headers and salts, in pages of 8 KiB. Each figure is the ratio, and then the µs for an entry to compress and to decompress, as the median of five rounds.

| Entry | Zstandard 1, **chosen** | LZ4 | The JDK's deflate 1 |
|---|---|---|---|
| Usage, 471 bytes | 3.0; 1.2; 0.4 | 2.5; 0.5; 0.1 | 2.9; 5.5; 1.6 |
| An invoice, 2 KB | 5.2; 4.4; 1.7 | 3.8; 1.5; 0.4 | 4.8; 14.1; 4.6 |
| Random, 2 KB | 1.0; 2.3; 0.1 | 1.0; 1.0; 0.1 | 1.0; 27.9; 7.0 |

Seven years of storage outweigh a few microseconds. After a page that does not shrink, the tenant's next seven are not tried. A lost object can be written again only by a library that gives the same bytes, so a test pins them.

## Reads

One node, one shard, ten tenants, 1,000 streams of random 2 KB events, and a mock of S3 that adds 30 ms. Each column is one run.

| 300,000 entries, on three cores | `dd38d47e` | First version | Now |
|---|---|---|---|
| A stream, events a second; six streams | 29 to 37 | 950 to 2,020 | 1,000 to 2,120 |
| Bytes fetched for each | about 1,000 | 1.2 to 1.6 | 1.3 to 1.6 |
| One tenant's feed, 61 MB | 7.6 s | 4.9 s | 4.7 s |
| All tenants' feed, 410 MB | 10.5 s, 1,330 requests | 9.5 s, 11,025 | 6.8 s, 895 |
| One tenant's export | 5.7 s | 13.2 s | 4.5 s |

**Two wrong guesses.** A client asks for several pages of a feed at once, so each fetched the same volume; they now take turns. And an export fetched its neighbours' bodies only to hash them; it now takes their headers from the chain.

On eight quiet cores, eight streams read at 400 to 1,550 events a second after 100,000 entries, and at 1,590 to 4,070 after a million. The lowest is the first, with cold code and caches. A page waits
for the store three to six times however short it is, so a stream of a hundred events cannot reach 2,000 a second.

### A feed of many shards

Each page of a feed takes a little from all over a volume, and the cache holds two volumes. So a feed of 64 shards fetched a volume for every page.

| Option | Verdict |
|---|---|
| The client finishes one volume before the next | Not built. It cannot see volumes, and several readers would undo it. |
| Fetch only the pages that are nearly due | 7.2 bytes for each in `WideScanTest`. It is the fallback. |
| **Hold the volumes on the node's disk** (`Spool`) | 1.01 bytes for each. With room for half of the volumes, 3.9. |

One node with `memory = 192MiB` had 212,000 events on 64 shards, in an archive of 497 MB. `read --all-tenants` had fetched 2,313 MB for 65,000 events when it was stopped after 20 s.
Now it fetched 485 MB for all of them, in 14 s. Each was run once, on busy cores.

## Cold streams and random ids

With `local-retention = 16MiB`, a node's heads took 3.0 MB after a million trimmed streams and 9.4 MB after three million. That is 3 bytes for each.

| 500 streams, `memory = 24MiB`, three runs | A random id, µs | A rising one |
|---|---|---|
| 500,000 archived ids | 12 to 27 | 11 to 14 |
| 5,000,000 | 71 to 117 | 8 to 24 |

The target is 1.5 times. Once the filters outgrow memory, each table costs a read of 4 KiB from the disk and its hash, and the append moves to another thread. Tables now grow with the logarithm of the age, by calculation to
about 25 in seven years where there were over 400. Meeting the target needs one filter for each stream, and not one for each table.

With cold filters and a store that takes 100 ms, none of 4,000 appends failed, and the p99 was 154 and 230 ms. A miss fetches 32 pages of filters from every table at once. A successor is not warmed beforehand.
Decoding a page into flat arrays, and keeping the file of filters open, brought a random id from about 275 to 240 µs in a test where a rising one costs 70.

In that test a miss made the append change threads, so that it was looked up three times. Pages of filters also drove out the pages above them. Now a filter that the operating system has in memory is read where the append is,
and one in 32 gets into a full cache. That last alone took a lookup in seven tables from 14.0 reads to 6.7. Together they brought a random id from 154 to 180 µs to 108 to 136, beside 40 to 62 for a rising one, once the code was warm.
**That is still over twice.** Of the 55 µs between them, 36 are the lookup, with a read and a hash for most tables, and about 6 are requests to the store for false matches. A batch's lookups now hold its network thread, where they were a pool's.

One filter for each stream was not built. A node that joined a stream's filters would need about 500 bytes of every table for each range of ids, and again after each merge. One that made them from the ids would fetch a leaf of every table.
So it needs a table of its own in the archive, with ids' fingerprints alone, that merges sooner than the index.

## What it costs

Five nodes on one core each of one machine, ten shards, 100 skewed tenants, random 2 KB events without reads, `local-retention = 200MiB`, and files in memory. Each row is one run, and other work shared the machine's memory and caches.

| Build | Appends a second | Archived, MB/s | The archive's threads, µs an append | All CPU | p99, ms |
|---|---|---|---|---|---|
| `dd38d47e` | 10,000 | 23 | 96 | 374 | 23 |
| New layout | 10,000 | 24 | 67 | 375 | 25 |
| New layout, 15% of the cores when behind | 20,000 | 23, behind | 37 | 196 | 81 |
| `dd38d47e` | 15,000 | 25, behind | 70 | 243 | 36 |
| Bodies hashed once, and 30% | 15,000 | 33 | 62 | 261 | 34 |
| The same | 20,000 | 37, behind | 50 | 217 | 86 |
| No archive | 15,000 | | | 163 | 15 |

So the rate that can be archived rose from about 11,000 appends a second to about 16,000. But archiving and trimming are still over a third of the CPU, and the target is 15%.
In a profile of the second row, SHA-256 took 6% of a node, MD5 1%, the rest of the calls to the store 7%, and compaction 2.5%. Hashing bodies once was not priced alone; the profile gives it 1.3%.

A volume of ten tenants takes 15 uploads, and about 105 downloads over all five nodes when each trims after every volume. It stores 2.35 KB for each event.

What is left: compaction reads segments that are wholly trimmed, the leader fetches and hashes what it has just written, and requests are too few to warm the JIT.

## For a purge

- A base lists its body objects with their tenants, so a large tenant's objects are deleted whole.
- One index row says where a page lies. A newer table could override it, but today the older row wins, and a reader looks only in the table of the entry's range.
- A check of an old volume reads the objects that its own base lists, so it must learn of replacements.
- An entry of several streams lies with its first. Find a stream's pages through its version rows.
