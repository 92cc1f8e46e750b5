# Taking the store off the loop

## The problem

The event loop limits a node, and a quarter of its time went to the store. The figures are µs for each stored entry on
one node, by async-profiler at 20,000 appends a second on a crowded machine, one run each.

| On the loop | Before | After |
|---|---|---|
| Append: encoding, checksum, copy | 2.9 | 0.11, and 0.07 to wake the writer |
| Commit: memtable rows | 1.35 | 0.08 |
| A leader's lookups | about 1 | 0.09 |

The work has moved and has not shrunk: the writer now spends 2.5 µs an entry on it, and the network threads 0.4.

## The options

- **Tune it in place.** The time was mostly cache misses on the payload and on four hash tables, so there was little to cut.
  Not built.
- **Give out addresses on the loop and copy later.** That needs each record's size before its encoding, which is the
  encoding's rule written twice. Not built.
- **Queue whole operations**, and let the log's writer apply them just before it writes. The writer is woken for each
  flush anyway, so a one-core node pays for no new hand-off. This is `Intake`.

A lookup must still see every write. If it drained the queue, some lookup would do so in nearly every turn, and the work
would be back on the loop. But a commit writes nothing, so it may overtake other shards' changes: a lookup applies only its
own shard's commits, and the appends before them if there are any.

A leader's two lookups are made on the network thread, with the shard's commit read first. If that has not moved when the
append reaches the loop, the answers hold. A page fault in an index file now stalls a network thread instead of the loop.

**A slip.** In the first version, asking for an old entry's hash also applied the shard's queued appends. On an overloaded
node, which gets many late acks, that put 0.7 µs an entry back on the loop. Committed entries now skip the queue.

## Long runs

Five replicas fill their memtables at the same moment, so a majority's syncs waited behind the same merges. Index files
are now written 8,192 rows at a time, and while the log is busy each indexed row pays for copying eight. Zeros are written
ahead only while groups are usually small. A node now writes 5% more bytes than it keeps.

That did not make a two-minute run at 30,000 a second hold the limit ([performance](../docs/performance.md)). In it, the
disk's mean write time stayed at 0.1 to 0.4 ms in every ten seconds, merges included, and after the warm-up the
longest pause of one node's JVM was 31 ms. The virtual machine waited 52 s in all for its host's cores. In the calm last
quarter the p99 of each second was 8 to 16 ms. But spikes of 227 and 289 ms came within seconds of two of the three
merges, so merges are not cleared. Pacing was not measured alone.

The writer's CPU for a sync is nearly all in the kernel. With `fio`, 96 KB writes over existing blocks took 30% less
time than into a sparse file, but preparing the blocks doubles the bytes; `O_DSYNC` and `fallocate` gained nothing.
