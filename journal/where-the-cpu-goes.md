# Where an append's CPU goes, and two trade-offs

The goal is 55 µs an append for all five replicas. We are near 200. All runs here are five node processes on one 32-core
virtual machine, 4,096 shards, flat traffic and 2 KB events. The machine's host is shared: the same build cost 191 µs in
one run and 297 in another, so only large gaps mean anything.

## The profile

One node at 30,000 appends a second without reads, 224 µs an append in all, by async-profiler on a busy machine. The floor
is the same work at the speeds of the starting measurements, fully batched.

| Stage | Share | µs an append | Floor |
|---|---|---|---|
| Waking threads, epoll, and the loop's timer | 13% | 29 | near 0 |
| Socket reads and writes | 10% | 23 | 8 |
| TLS | 8% | 19 | 5 |
| Verifying seals | 9% | 19 | under 1 |
| Hashing and decoding entries | 9% | 20 | 10 |
| Encoding frames | 5% | 11 | 2 |
| Looking up tenants and credentials | 5% | 11 | 1 |
| The loop: consensus, acks, sealing | 18% | 40 | 5 |
| The loop: copying to the log, and the index | 7% | 16 | 13 |
| Log writer: writes and syncs | 10% | 22 | 5 |
| The rest | 6% | 14 | |

The floors of the loop, the lookups and the writer are estimates. About two fifths of the total is paid for each flush and
not for each entry. Most of the rest is cache misses: with 4,096 replicas and 40,000 tenants, nearly every object that an
entry touches is cold.

**Wrong guess.** We expected hashing and TLS to lead, as they do in the starting measurements. Those were tight loops over
warm data. The loop was budgeted at 5 µs an entry and took 22.

## What was done about it

| Change | Why |
|---|---|
| A draft keeps its encoded bytes | followers built strings and events only to encode them again |
| Merkle paths remember the last branch at each level | a flush's leaves arrive in order |
| Calm replicas take turns at the timers | a tick over 4,096 replicas took milliseconds |
| Acks are counted in one array; rarely used parts are made on demand | counted in the code, about 55 cold objects an entry became about 22 |
| Transparent huge pages | fewer TLB misses, and a killed node closes its sockets sooner |

Together, at 60,000 a second with reads, three runs each against `first-working`: p50 fell from 112–725 ms to 13–16 ms, and
CPU from 251–387 to 211–228 µs. They were not measured one by one. The loop is still what limits capacity: it is 60 to
90% busy at 60,000 to 80,000 a second.

**Failed.** Reading all of a frame's replicas before handling any, so that their cache misses overlap (commit `89649ff`).
In one run at 35,000 a second, the loops of the two nodes that did so were 52% busy and the other three 54%.

## How long to gather

At 50,000 a second with reads, one run each (commit `e417155` makes the time a property):

| Longest gather | Append p50 / p99, ms | CPU µs | Host |
|---|---|---|---|
| 0.6 ms | 9.0 / 202 | 293 | busy |
| 1.2 ms | 18.3 / 130 | 294 | busy |
| 1.2 ms, without reads | 7.1 / 14.6 | 191 | quiet |
| 2.4 ms | 13.4 / 25.6 | 222 | quiet |

An append waits for about six turns of some loop, so each millisecond of gathering costs about five of latency. At 2.4 ms
the p99 is at the limit on a quiet host. With a gather of under 0.5 ms, 30,000 a second cost 395 µs an append. We kept
1.2 ms. The busy-host rows say nothing about the setting.

A fixed young generation, ZGC and the parallel collector were each tried once, and none was better than G1's defaults.

## Direct acks against relayed ones

*Direct:* each member acks to all, unsigned, on its own link: 20 small messages an entry. *Relayed* (commit `b6172aa`):
followers send a signed ack to the leader, which relays a majority's as a checkpoint: 16 messages, half of them with seals.
At 50,000 a second without reads, alternately:

| | Served | CPU µs an append |
|---|---|---|
| Direct | 47,132; 49,933; 45,397 | 289; 191; 297 |
| Relayed | 45,217; 34,012; 38,976 | 298; 487; 420 |

Relayed saves no packets here, because five leaders in a replica set already have a frame for each peer in every flush. It
adds Merkle paths to hash and signatures to verify. We kept direct acks. The rival was a quick build on the checkpoint code,
so a tuned one would lose by less.

## The profile after the work on cache misses

One node at 70,000 appends a second with reads, 227 µs an append in all, on 24 cores of a shared machine.
[The loop waits for memory](cache-misses.md) has the changes. No single item is now above 8%.

| Threads | Share | Largest parts |
|---|---|---|
| Peers' links | 30% | Decoding and hashing 8, checking seals 4, TLS 4, tenant lookups 2; the rest is sockets and copies |
| Clients' connections | 21% | Index lookups 3.5, waking 3, TLS 3, hashing 1.5 |
| The loop | 18% | Acks 3, reading ahead 4, sealing and sending 4, taking entries 1.5 |
| Reads | 13% | Applying the store's queued writes 6, waking 3, reading the entry 2 |
| Log writer, and index files | 7% each | |
| Compiler and collector | 4% | |

The loop saturates near 90,000 a second by extrapolation: it is two thirds busy at 70,000. By then the nodes and the load
would also fill most of the machine. Reaching 55 µs would need a quarter of today's cost in every row.

## Not yet tried

- One ack for a whole flush, naming its Merkle root. From the profile it would save about a third of the loop and under a
  tenth of the total, for a second way to commit.
- Several loops on a node. Each would make its own seals, syncs and packets, which are two fifths of the cost.
  [Twenty one-thread nodes](cache-misses.md#flat-lists) stood in for it.
