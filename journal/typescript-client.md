# A TypeScript client

## The problem

A model-made trial wrote a Node.js service on the HTTP API. It needed 86 dense lines for part of failover and retries, and a frozen node still
stalled it for 8 s, because a deadline was its only sign of trouble. `JSON.parse` also rounds big integers, and `JSON.stringify` turns `NaN` into null.

All figures here are from three nodes and one Node.js 20 process on four cores of a busy machine. They vary by a third between runs.

## The transport

Single-event appends of 99 bytes to 256 streams, on warm nodes:

| Sender | Appends a second | Its CPU for each |
|---|---|---|
| Bytes written to TLS sockets, with replies not parsed | 14,000 | 47 µs |
| undici's `Client.dispatch`, and nothing else | 12,800 | 63 µs |
| `node:https`, and nothing else | 9,900 | 82 µs |
| The first build of this client, on undici | 9,400 | 115 µs |

So the client is on undici, and has no HTTP parser of its own. It keeps its own stack of connections and makes their sockets, because it must know
whether a request has left, and must be able to drop a handshake that a frozen node never ends. A port of the binary protocol was not built: it
would repeat the leases and proofs of the Java client in a second language.

**The target of 20,000 events a second is missed for single-event appends to many streams.** The nodes took 150 to 200 µs for each, and even the sender that
does nothing stays below the target on these cores. It needed a request that carries several streams, and [the batch call](batch-call.md) has since met it on eight cores.

| Change | Gain by itself |
|---|---|
| Appends that wait for one stream share the next request | 20,000 a second on one stream, where one at a time gave 370 |
| No replacer for data that a walk finds plain | 27,700 to 31,400 events a second, at 2 KB and 100 to an append |
| Three fewer layers of `async` in a call | 9,600 to 10,800 single appends a second, which is near the noise |

## Leaving a node

A short deadline cannot tell a frozen node from a long poll or a slow page. So a node that has requests and is silent for 100 ms gets `GET /healthz`, and 200 ms
later its requests go elsewhere. Silence is counted in timer ticks, so a handler that blocks the process does not make every node look dead. Requests stay
if no other node is up, and a busy node earns more time by its probes' usual delay.

That was too little for a distant cluster, whose handshakes were given up one after another. A node now also gets three times its quickest answer. Through a proxy
that delays bytes, a client's first append went from 1.5 to 0.65 s at a round trip of 200 ms, and from 7.4 to 1.8 s at 600 ms.

Probes do not find a healthy node that is passing an append to a frozen one. The first build asked a second node after 1 s, and in one freeze of three the slowest append
took 1,023 ms. It now asks after 500 ms plus three times the node's usual answer, and the slowest of three freezes was 522 ms. The second part keeps a
cluster that is slow throughout from getting every request twice.

## What a caller is told

- Once a try may have written, only a result, an id conflict, or a version conflict past the expected version is definite, as in Java.
- A position's save has no id, so a conflict after a lost reply may be with itself. Comparing cursors would let two readers pass one fence. It is reported as unknown.
- Ids are required. With generated ones, the natural retry, which is to call `append` again, would write twice.
- The first build put an append back in its queue when a shared request came back as a duplicate. If it then failed, it was reported as not written, though the
  client's own first try had stored it. Such an append can now fail only as unknown.

## Data

Node 20 gives a reviver no source text. A small scanner finds each payload's text in a page, `JSON.parse` reads it, and only a payload with 16 digits in a
row takes the slow way to a `bigint`. Server-sent events turn a carriage return into a line feed, so a followed event with a line break in its JSON is read again.
That makes a live feed of pretty-printed events cost a read each, which was not timed.

## Trust

A profile's roots have no name constraints, so TLS alone would accept a removed node. The client compares the node and key in the certificate's subject with the profile's
floors, and drops the roots of retired authorities. It has no leases: between a revocation and the arrival of new files, it is as exposed as any HTTPS caller.
