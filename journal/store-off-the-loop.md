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

**A second slip.** A lookup found its shard's changes by walking the whole queue under the lock, up to three times for one
token read. That was 6% of a node's CPU at 70,000 appends a second. Each shard's queued changes are now linked, an applied
commit is marked, and a flush takes the turn's last commits along. In a later profile, at 40,000 a second with 200-byte
events, it was 0.6%. In that profile the writer took 13% (the kernel 5, encoding 4, memtable rows 2) and index files 4%.
No design was found that avoids either: the largest item is the first cache miss on each entry.

## Long runs

Five replicas fill their memtables at the same moment, so a majority's syncs waited behind the same merges. Index files
are now written 8,192 rows at a time, and while the log is busy each indexed row pays for copying eight. Zeros are written
ahead only while groups are usually small. A node now writes 5% more bytes than it keeps.

In the [two-minute runs](runs-on-one-machine.md#much-data) at 21,000 and 23,000 a second, merges raised the disk's traffic
by a quarter for ten seconds, and no second's p99 passed 23 ms. So merges are cleared at those rates. Pacing was not
measured alone.

**Wrong guess.** We took the virtual disk to have a burst and then a steady rate. But after 18 s of `fio` it gave 385, 597
and 1,013 MB/s in three runs. In the last two the slow spell came as the load began: the mean write took 0.7 to 1.4 ms
instead of 0.14 for about 20 s, which is when both missed the limit. It then carried 280 to 390 MB/s with no delay. The cause
is outside the machine, and was not found.

The writer's CPU for a sync is nearly all in the kernel. With `fio`, 96 KB writes over existing blocks took 30% less
time than into a sparse file, but preparing the blocks doubles the bytes; `O_DSYNC` and `fallocate` gained nothing.
