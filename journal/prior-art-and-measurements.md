# What we took from prior art and the first measurements

The project began with a design, notes on other systems, and measurements of the building blocks on a 32-core AMD EPYC
virtual machine and on one-core virtual machines. These shaped the first commit. The figures here are from those
starting notes, not from Hawser.

| Finding | What we did |
|---|---|
| A shard gets one append every 16 ms, so batching inside a shard gains 1.3 times at a 5 ms wait. | Every expensive act is shared across shards: one signature, one sync and one frame for each peer in a flush. |
| Random placement gives a node 122 peers and one shard on each link. | Placement uses a few replica sets (copysets). Without that, the row above gains nothing. |
| Ed25519 verify: JDK 571 µs, BouncyCastle 99, libsodium 67, Amazon Corretto Crypto Provider 33 to 45. | ACCP, one signature over a Merkle root for each flush, and a small cache of verified roots. |
| A lone TLS round trip costs about 110 µs of CPU, and a message in a batch of 32 about 3. On small VMs a packet costs 100 µs or more. | The loop gathers between flushes in proportion to its load, and is not woken while it gathers. |
| Direct writes over written blocks carry twice what the page cache does, at a fortieth of the CPU on small VMs. | One shared log with direct I/O. Its write buffer is also the read cache. |
| Ed25519 certificates fail with BoringSSL. | TLS uses P-256. Signing keys are separate, and are tied to a node by an enrolment. |
| CCF, Ratis and etcd each had bugs from a commit or match index taken from a header. | No message has a commit index. An ack carries a hash, and counts only if the receiver holds that hash. |
| CCF counted joint votes over the union of the sets, and later got check-quorum wrong in the same way. | One `Quorum` class serves commits, elections, reads and check-quorum. |
| An old disk passes every check. Kafka's directory ids catch only an empty one. | A nonce for each incarnation, seated in the roster by a committed entry. |
| Coalesced heartbeats that say only "alive" let followers trust a node that no longer leads; heartbeats from a node with a hung disk block failover. | A pulse lists the shards that the sender leads, and turns unhealthy when its loop or disk is stuck. |
| TiKV's hibernating groups delayed failover by minutes. | No hibernation: each replica is looked at every tick, which is a few comparisons against the shared pulses. |
| Nomad signed with keys before verifiers had them. | Each seal carries its key's enrolment, so there is nothing to publish first. |
| A leader's signature does not show a commit (CCF, C2SP checkpoints). | Seals on entries and checkpoints are different statements, with different domain tags. |
| etcd's core has no I/O; TigerBeetle runs production code in a seeded simulator. | The whole node but its sockets and threads (`engine`) runs in the simulator, the gate and store included. |
