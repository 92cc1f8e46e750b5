# What holds the indexes

## The problem

Every replica indexes every entry by position, stream version and event id. At 100,000 entries a second the event loop
has 10 µs for all its work on each, so a commit should take about 1 µs. A leader also looks up a head and an event id
for each append. The heap must stay flat, and the simulator must be able to run the same code on a fake disk.

## The options

**A small LSM tree of fixed-size rows.** Keys are already hashes, so a memtable is a few flat arrays with open
addressing, sorted only when it is written. In a file, one cache line is both the Bloom filter and the directory for
about 20 keys, so nothing is loaded at start.

**RocksDB 11.8.1**, in commit `88b2970`: no write-ahead log, no compression, universal compaction, 20-bit Bloom
filters, a 128 MiB block cache, 32 MiB memtables, and one batch for each run. It was tried with its skip-list memtable
and with its hashed one. The rival was not tied to snapshots, which flatters it a little.

The three ran at the same time in `StoreBench`, on the 32-core machine with a load average of 21 to 28: 50,000 entries
a second with 16-byte events for 60 s, over 4 million streams, timed over the last 40 s. One run.

| | Own | RocksDB, skip list | RocksDB, hashed |
|---|---|---|---|
| Entries a second kept up | 50,000 | 46,600 | 50,000 |
| Commit, an entry | 1.5 µs | 14.0 µs | 5.9 µs |
| Longest commit of 25 entries | 1.9 ms | 11.5 ms | 18.1 ms |
| A head and a new event id | 5.5 µs | 12.7 µs | 16.0 µs |
| Whole process's CPU an entry, the load generator included | 19.5 µs | 35.1 µs | 44.2 µs |
| Files at the end | 417 MB | 566 MB | 631 MB |
| Native library | none | 32 MB | 32 MB |

## The choice

The purpose-built index. RocksDB's better commit would take over half of the event loop's budget, and its threads and
files cannot run on the simulated disk. Its writes could be moved to another thread, but reads would then need a table
of what is still queued, which is most of a memtable; that was not built. The price is about 1,100 lines to maintain.

## What was learned

- Lookups cost more than the 3 µs that was expected: 3.2 µs with one million streams and 4.3 µs with ten million. Each
  level can have seven files, and each file is one probe. A narrower merge would trade disk traffic for that, and the
  disk is the scarcer.
- A binary search need not check every row that it reads. The two rows on either side of where it stops prove the
  result, so only their checksums are computed.
- The crash model failed once in 5,000 seeds. On a nearly full disk, a merge that had no room was skipped in favour of
  newer, smaller files of the same level. That put the levels out of order, and two merges then shared an input. Only a
  level's oldest files are merged now.
