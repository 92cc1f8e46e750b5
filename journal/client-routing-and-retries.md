# Client routing and retries

## The problem

A killed node may stall a shard for 300 ms and a frozen one for 1 s, election included, and the client's part comes out
of that. One node leads a fifth of all shards, so whatever the client does on a failure it does thousands of times at
once, against nodes that are busy electing. And a retry must never turn "unknown" into "failed" (Redpanda #3039 and
jetcd #1444 are reports of retries that broke exactly-once).

## Choices

The alternatives below were rejected by reasoning. Only the chosen design was built and measured.

| Question | Rejected | Chosen |
|---|---|---|
| Who owns the state? | A connection for each node, shared by all threads. It batches best, but a call changes threads at every redirect, and the routing tables need locks. | Each I/O thread has its own connections and its own view. Only tenant locations and the memory budget are shared. It costs a connection per thread and node. |
| When is a node dead? | A timeout for each request: every shard finds out separately, and a long poll looks like a failure. | Silence on the link, with pings. It is counted in ticks of the client's own loop, so a pause of the client is not blamed on the nodes. |
| What happens to a silent link? | Close it. On a slow link a large append would be cut off and resent for ever. | Keep it for 5 s, send elsewhere, and take whichever answer comes first. A call is never sent twice on one connection, so a slow leader gets no extra load. |
| Who retries? | Every call, with backoff. The retry rate then grows with the backlog. | One append for each shard; the others wait behind it. It costs them one more commit's latency. |
| Deadlines | A timer for each call. | One sweep every 50 ms over the calls in progress. An idle client has no timer. |

After an unanswered attempt, only two answers make a failure definite: an id conflict, and a version conflict with the
stream *past* the expected version. A conflict with the stream *short* of it is not enough, because the delayed attempt
can still arrive when the stream gets there.

## Measured

On the 32-core development machine, shared with other builds and tests. Each figure is one run.

`bench` against five mock nodes on loopback (real TLS and framing, no consensus or disk), 150,000 appends/s of 2 KB and
as many reads, three I/O threads, load average about 16:

| Generator's shortest sleep | CPU of the whole `bench` process | Append p50 / p99 |
|---|---|---|
| 0.2 ms | 3.4 cores | 0.46 / 2.6 ms |
| 1 ms (chosen at this rate; run with the profiler on) | 2.8 cores | 1.06 / 4.5 ms |

Five node processes, 1,024 shards, 3,000 appends/s with a read each and an audit, load average 34 to 48. No run had a
refused, unknown or wrong answer.

| Fault | Longest shard stall |
|---|---|
| `kill -9`, nodes on ordinary pages | 350 and 279 ms |
| `kill -9`, nodes with `-XX:+UseTransparentHugePages` (a later build) | 134 and 134 ms |
| `SIGSTOP` | 669, 761 and 641 ms |

Rotating every key and the authority, and moving 300 shards, under 2,000 to 3,000 appends/s also gave no client error.

## What was wrong at first

- The 350 ms looked like slow retries. Most of it was the kernel: a killed node's sockets closed 181 and 237 ms after
  the signal, with 1.2 and 1.4 GB resident. That fits memory being freed before files are closed, and the stall fell
  with huge pages.
- Hints can go round in a circle: two nodes that are about to receive a shard each name the other. This was found by
  reading the node's code. After three hops the client now tries a member at random.
- A run that spanned a key rotation ended with no status reports. The likely cause: the routine fetch of routes learnt
  the new key floors and closed the connections while the operations were on them. An operation now waits for overdue
  routes first, and the next such run had its reports.
- An exception while setting up a connection left the dial waiting for ever. It now fails the dial.
