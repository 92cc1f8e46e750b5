# Tuning the peers

**Problem.** A claim against Kafka or NATS holds only against their best. The figures that set our targets had Kafka at
20,000 appends/s on 64 partitions without sync, on a shared machine. We measured again on a quiet one, and tried to
improve on it.

**Method.** 32 cores, five servers, five replicas, mutual TLS, 2 KB values, Zipf(1.0) tenants, open loop. Kafka 4.4.0 had
`acks=all`, `min.insync.replicas=3`, `linger.ms=1`, one request in flight, a topic for each producer and 8 GB heaps. Each
row is one cluster, with steps of 2 s of warm-up and 10 s measured, in the order shown. The first step also warms the
JVMs. No step had an error. Cells are rate: p50 / p99 in ms (CPU µs an append).

| Peer and settings | First step | Later steps |
|---|---|---|
| Kafka, 4,096 partitions; G1, 64 fetchers, 32 producers, 128 KB indexes | 8,000: 4.8 / 59 | 3,000: 3.6 / 17.5; 4,000: 3.5 / 8.2; **5,000: 3.9 / 21** (2,470); 10,000: 5.5 / 43; 20,000: 49 / 126 |
| Kafka, 64; G1, 2 fetchers, 16 producers | 50,000: 7.8 / 62 | 20,000: 3.6 / 10; 35,000: 4.0 / 9.2; 50,000: 5.4 / 14; **75,000: 7.1 / 19** (288); 100,000: 8.6 / 29 |
| Kafka, 64; ZGC, 1 fetcher, 8 producers | 50,000: 6.6 / 50 | 35,000: 4.0 / 8.6; 50,000: 4.4 / 8.7; 75,000: 4.7 / 10; **100,000: 5.6 / 14.6** (201) |
| Kafka, 10; G1, 1 fetcher, 5 producers | 50,000: 6.8 / 23 | 35,000: 3.8 / 10.5; 50,000: 3.6 / 9.7; 75,000: 3.6 / 6.4; **100,000: 5.1 / 19** (85) |
| Kafka, 64, `flush.messages=1`; G1, 8 fetchers, 16 producers | 5,000: 68 / 133 | **600: 7.0 / 12.5** (4,708); 2,000: 21 / 61 |
| NATS 2.10, 64 streams, no sync | 8,000: 1.1 / 3.2 | 12,000: 1.2 / 4.8; 16,000: 1.3 / 8.1; **20,000: 1.6 / 13.6** (1,082); 30,000: 3.1 / 29 |

Hawser's commit `9d8e068` ran on the same machine straight afterwards, with flat
tenants. Appends only, it gave 20,000: 6.0 / 10 (290) and 50,000: 12 / 31 (178). With reads, at 50,000, it refused 1%.

**What we learned.**

- The guess of 20,000/s for Kafka's best was at least five times too low. Warm JVMs alone took p99 at 50,000/s from 62
  to 14 ms.
- ZGC, one fetcher and half the producers halved p99 at 100,000/s. We changed the three together, so we do not know
  which did it.
- Twice the best peer at any shape would take over 200,000/s, or 2.6 GB/s of synced writes. The disk carries 1.2 to
  1.7 GB/s. So we claim a lead only at 4,096 shards, or with sync on.

**Limits.** One run of each. We did not go above 100,000/s, so Kafka's limit with few partitions is unknown, and steps
of 10 s let the page cache absorb what the disk might not sustain. The peers were judged by one p99 for the step, Hawser
by its worst 5 s. We did not try ZGC at 4,096 partitions, Kafka with sync at 4,096, or NATS with sync or 4,096 streams.
**Reproducing it.** `bench/kafka` first used Kafka's own `ProducerPerformance`, which has no Poisson arrivals, no tenants
and no clock of when a record was due. At 50,000/s it printed no result within 100 s. It now has a driver of its own,
with these settings. Its [one run](runs-on-one-machine.md#beside-kafka-and-nats) agreed on CPU at 4,096 partitions (2,673
against 2,470 µs) and at 100,000/s (199 against 201), and had worse tails: 26 against 21 ms, and 54 against 14.6. The
virtual machine waited 24 to 66 CPU seconds for its host in those runs, but we did not show that this was the cause.
