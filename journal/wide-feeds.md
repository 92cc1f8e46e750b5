# Readers of thousands of shards

## The problem

A follower of all tenants watched each shard, and then fetched from eight at a time. A group's worker also fetched from eight at a time, each with a majority's proof. Both
were bound by round trips while the nodes had room. Each save of such a group wrote 33 KB, and the log keeps every one.

## Fetching

| Option | Verdict |
|---|---|
| One request for all of a node's shards | Not built. Routing, leases, retries and proofs are all by shard, and would each need a second form. Frames already carry many requests. |
| A larger window | A page can be 2 MiB, so memory would grow with it. |
| **A request can name a size, so a watch or a probe brings the few events that it finds** | One request for an append. A shard with more goes to the window as before. |

A node of the last release refuses such a request. A place names its history only from level 4, so the client takes that as its sign.

These are from `bench/feeds/run all 250000 10`, on 4,096 shards. Two nodes, each shard on one of them, shared eight cores with the load, and their files were in memory. Times are the median and p99
in ms, from when an append was due. Every event came once.

| Run | Delivered, `dd38d47e` | Delivered, now | Acknowledged, now |
|---|---|---|---|
| 1 | 419, 814 | 4.1, 12.6 | 3.1, 10.4 |
| 2 | 554, 1,141 | 5.7, 17.7 | 4.4, 15.3 |
| 3, while a test suite ran on the same cores | 747, 1,518 | 79, 944 | 69, 998, and 37,223 appends failed |

In the first two runs the nodes' CPU for an append rose from 137 and 145 µs to 161 and 166. A follower that is behind gets several appends in a page, and one that keeps up gets one.
The builds differ in more than feeds, so that is not all traced. On 409 shards delivery took 4.3 and 19.5 ms, and with 50,000 single events a second 5.1 and 13.0. So a request for each node was not needed for delay.
It would be the way to win that CPU back.

One worker under `hawser bench --mixed --rate 12000`, with two nodes and the load on three cores:

| | Median lag, s | p99 |
|---|---|---|
| Before, two runs | 4.0 and 4.5 | 15.8 and 15.7 |
| Probes bring events, in waves sized by the last page's yield | 0.26 | 3.7 |
| And the next page begins at a busy shard that a probe left unfinished, two runs | 0.29 and 0.21 | 0.89 and 0.75 |

**Wrong guess.** We took the middle row's tail for what was left of the start, but it outlasted a longer warm-up. A busy shard could get 128 events and then wait a whole round.
A worker over HTTP does not remember its yield, so each of its pages takes a round trip or two more.

## A worker that is behind

In [the hour](the-hour.md) one worker fell minutes behind. On three quiet one-core nodes it did not: it kept within 0.4 s of 12,000 events a second, and caught up at 31,000. So we added one suspect at a time.

The load was 15,600 a second of the mixed load on 64 shards, with no archive, and shared one core with the worker. The worker slept for 10 s, and was then watched for 25. Each cell is one run.

| | Every reply 15 ms late | A loop of the lowest priority on each node's core |
|---|---|---|
| Before | At most 16,000 events a second; 37 s behind, and rising | 17,000 a second, and still 17 s behind |
| The worker fetches up to eight batches at once, and keeps what a batch has no room for (`Stock`) | 34,000 a second; current after 10 s, and then within 0.2 s | **Worse:** 12,600 a second; 29 s behind, and rising |
| And a reader of all tenants keeps a quarter of a full core, not 4% (`ScanPace`) | not run | 39,000 a second; current after 10 s, and then within 0.2 s |

A batch of 1,000 took two or three round trips, each with a majority's proof, and 30% of what was fetched was dropped. Saves took under 8% of the worker's time, and the node that served it was half idle.
The rest between scans had been hidden, since it spares pages of under 2 ms. It judges by idle time, which background work uses up, as after a fault. A throttled host still gives such a reader 3%, so it can fall behind there.

A worker that was current asked 8,000 shards a second. It now rests between rounds, for half a millisecond a shard and at most 50, and asks 1,800. Its mean delay rose from about 15 ms to 40.
A worker over HTTP keeps nothing between calls, so it still pays those round trips for each batch.

## Saves

| Option | Verdict |
|---|---|
| Each worker has a stream of its own | The fence is one expected version, which this would lose. |
| A save has only its worker's places, and a reader collects each member's last | Up to 255 reads, of versions that may be only in the archive. |
| **A save has the places that moved since the version before it, and one in 64 is whole** | One more short read, and the fence and the batch number stay as they were. |

Any change of the roster is a whole save. With 32 workers on 4,096 shards, all of which moved each second, a save took 2,473 bytes on average. With 8 workers it took 7,502.

A client of the last release cannot read a partial save. At first, saves were whole only while such a worker was in the roster, which its id gave away. That was wrong: an old worker that
restarted beside HTTPS workers failed with `bad_token`, and the old `position list` showed a group with no workers. Now a node joins the saves for any backward read of one save, which is how
every release loads a position. A new client that has seen a joined save asks for two next time, and so gets only the parts. A new kind of request would say that more plainly, but old nodes refuse it
during a rolling upgrade. The join reads up to 63 more entries, as the leader's check of each save does; its time was not measured.

Below level 4 the leader refuses a partial save, and the worker writes a whole one.
