# What framing, TLS and sockets cost

**Problem.** After [one cycle for every node](one-cycle.md), framing, TLS and sockets were the largest stage of an append.

**Result.** Half of that stage is the kernel and BoringSSL, which the floor pays too. Two changes to the other half saved about 1% of an append, and
are out again. A needless probe was found, and is gone. [The runs](runs-of-capacity.md) compare the whole with its rivals.

## The account, beside the floor's

Five four-core virtual machines at 40,000 appends a second: 4,096 shards, flat tenants, no reads. Figures are async-profiler's samples of all five nodes over 11 s,
in µs for an append. Hawser and the floor ran on the same boxes, two minutes apart, among [these runs](runs-of-capacity.md#five-four-core-servers). The boxes differed by 22%, and no index files were merged in those seconds.
The last column is one node of five on 32 cores, at 100,000 a second with files in memory and four client threads.

| Stage | Hawser | The floor | On 32 cores |
|---|---|---|---|
| Sending and receiving, in the kernel | 11.3 | 12.0 | |
| BoringSSL | 9.3 | 7.7 | |
| Netty, framing, copies and reservations | 22.3 | 8.0 | |
| **Those three** | **42.9** | **27.7** | **37.2** |
| Sleeping and waking | 12.8 | 6.2 | 12.2 |
| The leader, on both sides of the loop | 22.8 | 0.8 | 16.6 |
| SHA-256 | 20.9 | 15.2 | 16.9 |
| Log records and catalog | 14.6 | | 10.6 |
| The index | 14.0 | 0.4 | 14.4 |
| Take, ack and commit | 13.2 | 4.2 | 8.5 |
| Signatures | 11.5 | 18.0 | 5.4 |
| Writing and syncing the log | 11.5 | 18.6 | 6.5 |
| The gate | 9.2 | | 6.5 |
| Ticks | 4.8 | | 1.7 |
| The collector, the compiler and the rest | 2.6 | 3.0 | 2.9 |
| All | 181 | 94 | 139 |

The floor flushes every millisecond, so it signs and syncs more often. It has no gate or catalog, and keeps its index in memory.

- **No payload is hashed twice** on a node that appends it. Beside the event, a replica takes six short digests: two index keys, the body, the owner tag, the entry and a branch of the block's tree.
- **A flush is one write to each peer,** which TLS cuts into its largest records.
- **Of the 22 µs in Java,** buffers are 3.3, copies 2.6, Netty's TLS classes 3.2, its channels and loops 4.8, and reservations 1.3. No line of the leader costs more than 1.2.

## Changes to the stage

A throwaway switch chose the change for each node of one cluster, on 32 cores at 100,000 a second. A figure is one node's threads over 12 s, scaled to five nodes,
in µs for an append. There were two runs, with the changes on other nodes in the second.

| Change | Links | The whole node | Kept |
|---|---|---|---|
| None | 46.1, 45.1, 46.3 | 121.5, 119.8, 121.7 | |
| A copy fewer at each end: a frame gathers its block where it lies, and the receiver's block stays in the frame (`911b2d16`) | 44.1, 44.6 | 119.4, 119.7 | No. It needs a writer with loans, and a frame that is sometimes kept. |
| Each thread uses the same few buffers for reads, records and frames, in place of Netty's allocator (`6f740d50`) | 45.4, 45.6 | 120.1, 121.4 | No. It also takes 4 MiB a thread. |
| Both | 43.9 | 119.3 | No |
| One thread for links, not two | 37.9, 37.9 | 112.4, 113.2 | No: see below. |

On five nodes that shared four cores, neither of the first two could be told from the noise. Both keep Netty's pipeline and its TLS handler. A transport without those was not built: by the account it could save 8 µs more.

**One thread for links saves 7%, and is the thing to try next.** But it was three quarters full at 100,000, so it would cap that machine near 130,000. On four-core servers it would
be as full as the loop, and our run there failed to start.

## Probes for acks that were on their way

The profile showed checkpoints being gathered in a healthy cluster. A calm replica among 4,096 is looked at every 400 ms. If an entry was in flight at that moment, and nothing had
committed since the last look, the follower counted its wait from that look. It probed every member, and asked the leader for a checkpoint. The answers were single acks,
so every node then counted its blocks' acks one by one. The wait now starts when the entry arrives (`2142b0f3`). Nodes with under 3,000 replicas never did this.

| | Before | After |
|---|---|---|
| Five nodes on four cores, near 10,000 a second: checkpoints, µs | 4.7, 5.5 | 0 |
| Counting acks there | 13.1, 12.3 | 8.9 |
| 32 cores, one run each: CPU at 40,000, flat | 240 | 215 |
| At 100,000: skewed; flat, where no shard is quiet | 136; 135 | 130; 135 |

The host was busier during the earlier of the runs on 32 cores.

## Smaller changes

| Change | Result | Kept |
|---|---|---|
| Three threads for clients on a node of six cores, not two | HTTPS at 50,000, in memory: a p99 of 25 ms against 32. One run each, and the host was busier for the second. | Yes |
| No new lambda for each frame, wake-up and reservation | They were 1.2 µs of 232 in a profile. The gain was not measured by itself. | Yes |
| Calm replicas' timers, and renewals of their trust, are spread over the turns between ticks | A p99 of 3.8 ms at 2,000 a second, with it and without | No |

## Wrong guesses

- That buffers which stay in the cache would matter. Netty's allocator took less, and nothing else did.
- That ticks, which stop the loop for about a millisecond 20 times a second, make the tail at 2,000 a second. We did not find what does, and it is 1 ms longer than the last release's.
- That a hand-off between threads costs only a wake-up. A second thread for links costs each node 380 µs a flush.
