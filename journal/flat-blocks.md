# A block from socket to disk, with no object for an entry

**The problem.** Five one-core nodes spent 22 µs of an append's 153 on decoding blocks, the gate, log records and the catalog, apart from hashing and
system calls. A follower parsed each entry for the gate and again for the index, made objects for it, and copied it four times after TLS.

**Method.** Unless stated, a figure is µs an append over five replicas, from async-profiler: five nodes on one core each of a shared AMD EPYC, 4,096 shards,
flat tenants, 2 KB events and files in memory. The machine was busy, and a stage moved by a fifth between runs. So builds were compared as
different nodes of one cluster, or as branches that one process took at random. Each comparison is one run.

**The result,** at 25,000 appends a second, in one run before and one after. The later build has many other changes, among them the compiler's limits, and
ran in a quieter minute: even the kernel's sockets fell from 10.4 to 7.0. So these changes gained less than the difference.

| Stage | Before | After |
|---|---|---|
| Encoding and decoding peers' frames | 6.1 | 3.2 |
| The gate | 3.2 | 1.5 |
| Storing a block | 8.8 | 4.3 |
| SHA-256 | 16.0 | 12.0 |
| The collector | 4.4 | 1.5 |
| The whole append | 153 | 103 |

## What each change gave

| Change | Gain |
|---|---|
| One walk fills the rows that the gate and the index need, for leader and follower alike. The gate compares a tenant's name as bytes. | The gate from 3.2 to 1.5, and decoding from 6.1 to 4.2. Separate runs, the second at a higher rate and with other compiler limits, so this overstates it. |
| A stored block's array holds the next one | Not priced apart. It removes 2.2 KB of garbage for each entry at each follower. |
| Uncommitted entries in slots of shared arrays, last freed first | **None.** The objects had been cheap. Their cost was cache misses, and a replica, its queue and its slot still missed one after another. |
| Slots taken in turn, the queue inside the replica, and a block stored in three passes | Storing and committing, with the index's part, from 16.2 on one node to between 12.2 and 13.7 on four |
| Links copy a block from its own array, and its seal is encoded once | About 1: sending took 10.0 and 10.3, against 10.9 and 11.7 |

## Formats that were not changed

Two nodes chose among three ways to write each block, at 14,000 appends a second. The figures are scaled to five replicas.

| A block goes to the log's buffer as | Each node | |
|---|---|---|
| A record for each entry, built in a scratch array | 3.7, 3.7 | **Kept** |
| The same, copied from the block in three parts | 4.1, 5.9 | Built in `c96b200f`, and removed. In an overloaded run it led by 0.7. |
| One record, with no checksum of its entries | 2.9, 2.6 | A bound, since nothing could replay it. In the overloaded run it led by 2.5. |

**Wrong guess:** we expected the scratch copy, which had 1 µs of the profile, to be waste. That was the first read of bytes that had left the cache, and the next reader paid it instead.

Reading the variable-width numbers and link of an entry takes about 0.2 µs, which bounds what fixed-width headers could save. They would add 26 bytes.

## Bytes written

Two one-core nodes on ext4 took 16,000 appends a second for 45 s, and most began a new stream. The kernel counted each thread's writes, and one segment was walked.

| For an append at one replica | Bytes |
|---|---|
| The entry: 2,048 of data, its names, salt and link | 2,188 |
| Its record's header, and the reference to its seal | 37 |
| Its leaf, and its share of the seal | 35 |
| Padding of groups, and the file system's own | 21 |
| Index files, their merges, and manifests | 427 |
| All | 2,708 |

That is **13.5 KB over five replicas, and the target of 11.5 is missed.** The log alone is 11.4. One record for a block would save under 0.2.

## Hashing

A replica makes seven digests for a plain entry: the event, the body, two index keys, the owner tag, the entry and one Merkle branch. They cover about 2,550 bytes in 44 of SHA-256's blocks,
of which the event has 34. None is made twice, on a leader or a follower. A further section of an entry adds four digests, and having sections adds one.

| Bytes | `MessageDigest`, ns | The JDK's compression function, called directly |
|---|---|---|
| 30 | 71 | 54 |
| 75 | 117 | 94 |
| 144 | 158 | 134 |
| 2,120 | 1,407 | 1,383 |

So the roofline is 10 µs over five replicas, and nodes take 12 to 16. Opening the JDK's internals would save 0.7, and was left out.

## Copies

A follower now copies a payload from TLS's buffer to its frame, to the block, to the scratch array and to the log's buffer. Each costs 0.5 to 1.

| Tried | Result |
|---|---|
| Netty's pooled allocator, in place of its adaptive one | Worse: Netty's stage took 10.7 and 11.9, against 7.6 to 9.1. |
| An allocator that gives a link the buffer which it released last | TLS's copy out fell from 1.9 to 1.0, and the node's total did not move. |
| Reading at most 64 KiB at a time | No difference |
| Always reading 256 KiB, so that frames arrive whole | None did. Netty passes on one TLS record of 16 KiB at a time. |

Not built: gathering a frame straight into the block's array would save about 0.5, but the array would then belong to a link and several blocks at once.

## Sending to a member that is behind

On five four-core machines under overload, half of a sender's reading went to entries that travel singly. A [run](copying-in-runs.md) ends only at a multiple of 64, so up to 63
entries of each shard follow its last run, each with a Merkle path from another block. Reading and rebuilding those blocks' trees was 42% of that half, since only 256 were remembered.

One store wrote 2,500 blocks to a disk, and one thread then read 800 shards' entries one by one. These are its µs for each of the last 7,781, in three runs in turn.

| | CPU | Elapsed |
|---|---|---|
| 256 trees | 26, 31, 30 | 26, 31, 30 |
| **As many trees as fit in 16 MiB** | 16, 20, 25 | 16, 20, 25 |
| And a shard's records fetched with one direct request | 24, 21, 26 | 39, 36, 42 |

The direct request lost because every shard is copied, so the page cache's neighbours are wanted too. **The target of 20 µs at both ends is still missed.** Letting a run end at its
shard's commit would remove the single entries, but mending rests on all replicas' runs ending at the same places, and that argument would have to be made again.
