# An index that may be far larger than memory

## The problem

The index was the dearest stage of an append, at 22 to 26 µs over five replicas, where a prototype with 16-byte rows took 5. Once it left the page
cache, one miss read megabytes ahead, on the loop or a network thread. Feeds and usage also needed to know where a tenant's entries are.

**We fixed the cost of age, and missed the CPU target.** The index is 3 to 22% cheaper in a node, though it does more, and it is nowhere near 5 µs.

## The choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Ids and versions | 64-bit keys, each hit confirmed against its entry | 96 bits, believed | A retry or a read needs the entry anyway, and the thread keeps it for its next call. |
| Heads | The whole key, one row for a stream in each file | Short keys, as in the prototype | Nearly every append finds a head. Confirming it would read the log each time. Not built. |
| Positions | 64 bytes with the hash, in files of their own. They are ordered once, when a memtable is written. | 16 bytes | Consensus, repair and every read check against that hash, also when the entry is damaged. |
| What stays in memory | Checked copies of filters, then of heads, in one stretch within a budget | The page cache | A scan cannot evict them, and a lookup need not ask whether they are cached. |
| Earlier releases' files | They serve as they are, and tenant rows are added in the background. | A rebuild | It would take hours on a large folder. |

## Age

`bench/age/run`, with one node on three shared cores, 8-byte events, random ids, and a page cache of a tenth of the index. Each cell is one run of 2,000 calls:
KiB read from the disk for a call, and the p99 in ms. The disk's read-ahead was 8 MiB. The KiB include the log and any background work.

| | Level 3, 0.5 million entries | 5 million | Now, 0.5 million | 5 million |
|---|---|---|---|---|
| The index, MiB | 62 | 790 | 54 | 670 |
| Append to a new stream | 80; 22 | 104; 28 | 0.3; 9 | 0.0; 9 |
| To an old stream | 150; 41 | 1,846; 90 | 1.1; 7 | 2.1; 9 |
| Retry | 466; 68 | 8,776; 151 | 70; 16 | 25; 22 |
| Read of three events | 473; 61 | 12,478; 311 | 109; 21 | 57; 26 |

That flatters the new build, since its copies are outside the cap. With `memory = 32MiB` and a cap of 33 MiB, which together are a tenth of the larger index, an
append to a new stream read 0.3 KiB, and one to an old stream 4.2, with a p99 of 14 ms.

A level 3 folder of 3 million entries was ready in 9 s under the new build, and in 25 s when it went back and rebuilt its index.

## CPU

Five one-core nodes ran the builds before and after in one cluster, at 20,000 appends of 2 KB a second, with files in memory. Figures are µs an append,
scaled to five such nodes, from 53 s of profile after 25 s of warm-up. Each pair of rows is one run; a range covers its nodes. Older clusters have more levels to merge and search.

| Load | Build | Adding | Lookups | Writing | Merging | Other | The index |
|---|---|---|---|---|---|---|---|
| Flat, most streams new | before | 3.0 | 3.9 | 5.2 | 4.5 | 2.3 | 18.6 to 19.1 |
| | the first form | 3.5 | 5.7 | 5.6 | 3.5 | 3.5 | **20.9 to 22.5** |
| The same | before | 3.0 | 3.6 | 6.0 | 4.5 | 2.8 | 19.9 to 20.1 |
| | now | 1.8 | 2.8 | 6.3 | 4.2 | 3.4 | 17.6 to 19.2 |
| Flat, 200,000 streams | before | 2.8 | 5.7 | 3.8 | 3.4 | 1.4 | 16.8 to 17.3 |
| | now | 1.6 | 3.7 | 4.3 | 2.3 | 3.1 | 14.7 to 15.3 |
| Skewed | before | 3.5 | 4.4 | 4.5 | 3.9 | 2.2 | 18.3 to 18.7 |
| | now | 1.8 | 2.9 | 4.5 | 2.4 | 3.3 | 14.6 to 15.5 |

About 1.3 µs of the new build's "other" was a second walk of each entry, which the block's scanner has since made needless. A whole node's cost moved by less
than its twins differ. Alone, in `IndexWriteBenchmark` on a busy machine, an entry of a new stream took 1.14 to 1.41 µs against 1.55 to 1.64, and one
of an old stream 0.84 to 1.12 against 1.15 to 1.43, in three runs in turn. Finding a stored id or version is about four or five times dearer, since it now reads the entry. That is from one noisy run.

What each step gained, by the profiles of the first two runs:

| Change | µs |
|---|---|
| All filters in one stretch, searched from one flat array, instead of through four objects for each file | 3.2 became 1.6 |
| Copies of heads, so that a hit needs no `mincore` | 1.1 became 0.1 |
| Tenant rows are summed by whoever writes or reads them, not by the loop | 1.3 off the loop |
| Sorting in parts that fit the cache, and parity summed while writing | Both are in the first form. The microbenchmark was too noisy to price either. |

## Wrong guesses

- **That short keys would make the index small and cheap.** They save 24 bytes an event. Heads and tenant rows, which are new, take 60 until they are merged, and positions
  and names are most of the rest. The prototype kept no hashes, real names, tenant rows or parity. Writing and merging follow the bytes, and a fifth to a third of their time is the kernel's.
- **That `mincore` costs under a microsecond.** With cold caches it cost about four.
- **That reading a file back with `pread` would be cheaper for its parity than through the mapping.** It took 8% of the microbenchmark, against 5%.
- We assumed that a file's part of 64 entries has no gap. A replica that goes on from a base leaves one. We also forgot that a stream can have two sections in an entry. The model tests found both.

## What is left

- A version's row repeats its head until the stream has a later one. Leaving it out would save 21 bytes an event in new files. Most names need half of their row.
- Beyond the budget, each filter that is not cached costs a read. Merging the oldest files into one would make that one read, for much more writing.
- Usage reads a row for each 1,024 entries after the base. Running sums in each file would make that two seeks.
- A replica that asks for an old entry's hash may still wait for the disk on the loop. Listing names searches every file, with no filter.
