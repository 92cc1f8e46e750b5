# Links and lanes

## The problem

Two nodes share hundreds of shards. Their traffic must cost few packets, and no backlog of it may look like a dead node:
that is how election storms start in Redpanda and CockroachDB. Keys must also change under load with no gap, because a
closed link starts a failover at once.

All figures are from a 32-core KVM guest (AMD EPYC, Temurin 25) on loopback, shared with other builds, at a load average
of 4 to 25. Each is one run unless two are given. Trust only the large ratios.

## A frame costs far more than its bytes

Two nodes' links in one JVM, BoringSSL, one frame a millisecond, 2,200-byte entries, CPU of both ends:

| Entries in a frame | µs a frame | µs an entry |
|---|---|---|
| 1 | 159 | 159 |
| 5 | 154 | 31 |
| 20 | 181 | 9.1 |
| 100 | 358 | 3.6 |

So the work went into sharing packets and wake-ups, not into removing copies. A frame is still encoded on the heap and
copied once before encryption. In a profile of a network thread at 4,000 appends a second, socket calls took 28%,
Ed25519 24% and TLS 9%.

Token reads were first handed to the read pool one at a time, and each reply woke a network thread. Now a thread's
hand-offs wait for the end of its `WakeBatch`, and reads go in groups of up to 16. With five nodes in one JVM, under bursts of
120 appends and their reads every 25 ms:

| CPU for an append and its read, µs | Read pool | Network threads |
|---|---|---|
| one at a time | 32, 33 | 145, 156 |
| by turn | 17, 18 | 146, 149 |

We expected the network threads to gain most, and they showed no clear gain. The price is that a read which waits for
the disk holds up its group.

## Liveness has its own connection and thread

With 400 frames queued that each take 5 ms to verify, and a pulse every 100 ms:

| Pulses are read | Longest gap |
|---|---|
| on a connection of their own, by the data thread | 1,507 ms |
| on a connection of their own, by their own thread | 100 ms |

The failure timeout is 600 ms, so a second connection alone is not enough. Both lanes use one port. Handshakes run on the
network threads, and a pulse connection moves to the pulse thread afterwards, so a flood of handshakes cannot delay
pulses either.

Two connections can fail separately. Pulses are therefore sent only while the data lane is open, and each says how many
frames its sender has put on that lane. A receiver that is owed frames and gets no bytes closes the lane. The
alternative, a keep-alive on the data lane, would add packets to every idle link; we did not measure it.

## The newest connection wins

Either node may dial, since their copies of the directory can differ. The usual rule, that the lower id's connection
wins, lets a half-open connection block its replacement and needs a special case for new keys. Instead the dialler numbers
its connection above any that it has seen, and both ends keep the higher. The loser is read for two more seconds.

A key change is then just another dial. The engine gets the new signing key only after the links show the new
certificate, because its first seal retires the old key and closes every link that still shows it.

Five processes on six cores, 256 shards, 1,000 appends a second, every append acknowledged:

| Event | Longest stall of a shard |
|---|---|
| `kill -9` of a node | 183 ms |
| a node frozen for 4 s | 624 ms |
| a node's writes fail, and it exits | 31 ms |
| every key rotated | 50 ms |

## Strangers

A cap that refuses newcomers lets a few hundred idle sockets lock every peer out, so the oldest unauthenticated
connection is evicted instead. A connection gets a TLS engine only once it starts to speak TLS. The first version bounded
half-sent frames only for each connection, which allowed 4 MiB times 16,384 connections to anyone with a profile. A
re-reading found that, and the bound now covers the port. [What a flood costs](hostile-traffic.md) was measured later.

Chains are checked by a short walk from the root instead of the JDK's PKIX validator, which always checks dates. Expired
certificates have stopped Fabric's Raft nodes from talking, and then nothing can order a renewal.
