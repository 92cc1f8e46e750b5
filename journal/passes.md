# A pass for each node in place of the key

**Problem.** A client sent its key to every node that it asked: any node for a tenant's shards, every node for `status`,
and a retired key's holder for `keys enrol`. So one member's key gave, in time, every tenant, where the threat model
allows no other shard. Two earlier reviews wrote it down as a caveat, believing that a cure needed a new stored format.

| Option | Against it |
|---|---|
| A keyed hash for each node | Every node holds the directory, so whatever one can check it can also make. |
| The admin profile signs with the authority's key | It leaves tenants' and services' keys as they were, and copies of the profile would stop reading at a rotation. |
| A signature on each request | About 20 µs at the client, and more at the node, on the hot path. |
| A signature on each connection | A client with many keys would sign them all again at each failover. |
| **A signature for each key and node certificate** | Longer keys, and one more dependency for the client. |

The directory stores 128 bits for a credential, and never cared what they were a hash of. For a new key they cover a hash
of the secret, and its public key. HTTPS checks the secret with two hashes. A pass reveals both parts, but not the secret.

**The rank.** A pass that named only the node would let a retired key collect passes, and use them at that node after it
was enrolled again. Refusing a pass once the directory retires its rank would fail requests in flight at each rotation. So it
is held against the certificate of its own connection, and a node closes old connections after clients have left them.

**Receipts** are the one place where a node calls others for a client. That call took a pass for any key in force, which [was a leak](relayed-passes.md).

**Whose Ed25519.** A signature took 400 µs in the JDK, 100 µs as ECDSA there, and 21 µs in Bouncy Castle. With a key for
each of 40,000 tenants and five nodes, that is 80 s of the client's thread against 4 s. We took the 7 MB dependency.

## Cost

Five nodes on one shared 32-core machine, data in memory, before and after 72a11e6, in turns. The first three rows are
`bench/run flat:30000 flat:30000 cli-append` with 1,024 shards, 10,000 tenants and 8 s runs, twice each.

| | Before | After |
|---|---|---|
| Server CPU for an append and its read, µs | 306, 303, 327, 323 | 343, 309, 314, 322 |
| Append p99, ms | 14, 6.1, 22, 6.3 | 29, 6.0, 6.8, 6.2 |
| One append by the command, median of nine, ms | 292, 315 | 323, 315 |
| Creating 40,000 tenants, s (one run) | 1.6 | 2.9 |
| One client appends once with each of their keys, s | 0.85 | 3.0 |
| The same again, twice, s | 0.53, 0.49 | 0.45, 0.60 |

A steady load shows no difference beyond the noise. The first use of a key at a node costs about 50 µs more.

**What is left.** The node that a caller chooses for HTTPS sees the key, as any bearer scheme's must. Keys that were issued
before this are plain secrets, and stay so until they are replaced.
