# Feeds are pulled, a shard's page at a time

## The problem

A feed spans 1 to 4,096 shards. It must have no gap or repeat across failovers and moves, and a slow reader must cost
bounded memory and no append's time.

## Options

| | |
|---|---|
| Subscriptions that replicas push to | Not built. Each needs a queue, flow control and a hand-over at every failover and move. |
| One long poll for each shard, carrying events | Kept for up to four shards. On 4,096 it could have 4,096 pages of 1 MiB in the air. |
| A watch for each shard, carrying no events, then at most eight fetches | Kept for wider feeds. It costs a round trip. |

The node keeps nothing for a reader between requests, and a cursor is one committed index for each shard, so failover
needs no code of its own. Java, HTTP and the command line share one implementation, in the client.

A cursor also counts events inside an append. Without that, neither `limit` nor `Last-Event-ID` could stop in the middle
of one. The cursor of 256 shards was 698 characters, and that of 4,096 empty ones about 5,500, more than an event. So
the all-tenants event stream sends a page in each message, where the others send an event.

## Measured

Five node processes and 256 shards on one 32-core machine that other work kept at a load average of 30 to 100. These are
single runs.

| | |
|---|---|
| From sending an append to seeing it in a Java follower, p50 | 2.3 ms on one shard, 3.0 ms on 256; the append's own reply took 2.1 and 2.2 ms |
| Catching up on all tenants, 514 MB, Java follower | 740 and 824 MB/s |
| The same in pages of 1,000 | 63 MB/s cold, then 138 MB/s. Each page is linearizable, and waits for its slowest shard. |
| One tenant, 160 MB, as server-sent events to `curl` | 1.5 s, then 1.1 s |
| One tenant, 151 MB, `hawser read --raw` | 1.9 to 3.8 s |
| One page that finds nothing in 4,096 shards, over HTTP | 0.4 s |
| Five event streams while each node was killed, one was frozen for 3 s, 40 shards moved and all keys rotated | Each got all 45,120 events, once and in order |

## What went wrong

Each reader was bounded, and we took that for the node being bounded. Eighty event streams that never read raised one
node's heap from 82 MB to 1.4 GB, and the node allowed 1,024.

The first fix gave all readers one budget, and dropped any page that did not fit, to be fetched again. The heap in use
then read 1.9 GB, a second after a collection. We put that down to stalled readers fetching and dropping full pages four
times a second, and made pages short once half the budget is in use, so that such a reader fills its window and stops.
With that, the same eighty raised the live heap from 67 to 380 MB, fetched nothing more, and were all closed and released
within 50 s.

## HTTP's own cost

Decoding an append of 2 KB and encoding its reply takes 8.9 µs of one core for JSON with 70 fields, and 6.1 µs for
base64, without TLS or forwarding. At 4,500 appends a second through `bench`, p50 was 2.9 and 3.4 ms over HTTP and 2.7 ms
through the Java client. Those runs were far below capacity, and do not show what it is.

## "Nothing new" needs a proof

With one follower's disk full, an event stream there gave 10 of 40 events and then said `idle`, as did 6 of 20 Java followers. A wait
that ended empty was believed if the replica had a leader, and this one had. The simulator could not see it, because its check excused
every request with a wait, and one script even asserted the empty page.

| Option | |
|---|---|
| Refuse while the disk is full | Mends one cause. Lost entries or a stalled disk do the same. |
| Compare with a commit index in heartbeats | One node's word, and 4,096 numbers in each heartbeat. |
| Prove every page | Adds a round trip and a flush to each event's delivery. |
| Prove at the start of each wait | The reader learns 5 s later of a proof that is then 5 s old. |
| **Prove when a wait ends empty,** and share the proof for a second | Chosen. In the simulator 300 polls over 3 s need at most 4 rounds. Delivery of events is unchanged. |

Two things were left over. A replica that lags but still commits never ends a wait empty, so a follower that has had no proof for 5 s
sends one request with no wait, which is linearizable. And an event stream asks its own node first, so each page would have waited 2.4 s
for a replica that was known to be stuck: after a failed proof, a replica proves first and waits only 100 ms, until a proof succeeds.

A retried save of a position could have taken its event id from its arguments. Two readers of one name that save the same cursor would
then both pass the fence, and stay in step for ever. So the id is random, and is kept only while the outcome is unknown.
