# A review by a model that did not write the code

One pass over `protocol`, `consensus`, `engine`, `directory`, `storage`, `transport`, `node` and the client's retries,
looking for a lost append, a wrong or stale answer, a leak between tenants, and bytes that crash, fill or wedge a node.
It is a reading, not a proof: it missed the client's late acknowledgement that was reported as a refusal, which another
reading found at the same time.

## The formats page

Before reading any Java, the reviewer wrote [`verifier/`](../verifier/verify.mjs) from `docs/reference/formats.md`. It accepted real
receipts on its first run: plain, after both kinds of rotation, and after the directory had moved. The page had no error.
It did not say that JSON numbers are plain digits, or that there is exactly one data field; now it does. `JSON.parse`
hides repeated fields and rounds large integers, so the verifier takes values from the tokens.

## Findings, fixed

Each has a test that failed before its fix, unless it says otherwise. The sizes are worked out from the code; no node was
run out of memory.

| Who | What | Fix | Test |
|---|---|---|---|
| A revoked credential | Named operations bypass the engine's front door, and so its rule that a node answers nobody until its directory is current. A node that restarted after missing a revocation served export pages and the lists of tenants. | `Operations.onceCurrent` | `RevokedCredentialTest` |
| A tenant | Slow proof calls could take all 1,024 places for operations, and so shut out the order that revokes them. | Admins have their own places. | the same |
| A tenant | The client port bounded replies once encoded, but not those waiting to be. Thousands of small reads could each hold a page of 1 MiB. | Pages count from when they are made. | `ClientPortTest` |
| Any host | HTTP heads were outside the memory budget. Netty limits headers by bytes, so 64 KiB can be 32,000 headers, or about 3 MB, on a port that allows a connection for each 128 KiB of heap. | 100 headers, and `DecoderMemory` | `ConnectionTest` |
| Any node | An empty event is 4 bytes in a frame and about 90 decoded, before any check. The backlog counted the 4. | An event weighs at least 96, and decoding stops at a frame's weight. | `HostileLeaderTest` |
| A leader | It could write a version just below 2^62. The next, honest leader would count past that, and write an entry that no node can decode, itself included at its next start. | At most 1,000 versions for each index, which honest leaders keep by induction. | the same |
| A leader | It could commit a run of nearly 16 MiB. Later leaders would send it after other runs, in a frame that closes the link. | `SealedBatch.MAX_WEIGHT` | the same |
| A leader | It could commit an entry for a tenant that did not exist yet. Once the tenant did, every replica that was catching up would refuse that entry for ever. | The tenant is checked only in the sender's own term. Reads already check it again. | the same |
| Nobody | A receipt could say "no such version" if the replica was dropped between two steps. | It asks the replica again before saying so. | none |

The three by a leader share a cause: a rule that followers apply to an entry must be one that the entry, and its honest
successors, still pass years later.

## Findings, open

- **Only a member's reports are rationed** (1,024 a second from each peer, added after this review). Its other messages
  are bounded by the link alone.
- **A follower's uncommitted tail was unbounded.** It has [since been bounded](uncommitted-tails.md).
- **A leader can cut the same entries into different runs** for different followers. One whose run ends inside a later
  leader's run refuses it as a conflict.

## Checked, and found sound

| Subject | Why it holds |
|---|---|
| Nonces with joint rosters | Each set needs its own majority of seated, sure voices, or everyone with a minority blank. Commits, votes and reads share that rule. |
| Checkpoints signed as acks | A signer is sure, has synced the entry in its own term, and has that generation alone as its newest roster. |
| Fresh reads at a replica with an old roster | A majority of the old set holds the joint entry, so the round cannot end before the replica has committed it. |
| Truncation | Never below the commit or inside a run. A sync that began before a cut acknowledges nothing. |
| Readers beside the loop | Index rows are published with a release, and the head last. A run stays in the tail until it is indexed. The tail buffer is checked after the copy, a closed table is retried, and a dropped replica is noticed after the read. |
| Conflicts as proof of absence | Ids are looked up first, and only a version past the expected one counts. |
| Ed25519 in ACCP | Its source resets the message in a `finally`, so a failed verification leaves no state. A signature with the group order added is refused, which a test now holds. |
| TLS | Resumed sessions are checked again, only a CA may issue, and the key floor is checked at the link, the gate and the loop. |
| Netty with reads paused | It reads on until one message is complete, so one frame for each link is the overshoot. |
| Files | The folder is synced after each create and rename, a start syncs what a killed process left, and a failed sync is never retried. |

## A second pass, after the work on speed

Another model that had written none of the code read the concurrent parts, which the simulator cannot see, and then listed
every field from the codecs for the [trust boundary](../docs/internals/trust-boundary.md). This too is a reading, not a proof.

All three bugs were in one place that the table had left out: what a node tells the operator's commands, which then sign
with the authority's key. `LyingNodeTest` failed on each before its fix.

| One node could | Because | Fix |
|---|---|---|
| make a new node trust its own certificate authority for good, and so speak to it as any peer | `node add` copied the authorities, and the genesis, from that node's answer | `AuthorityChain` traces them from the cluster's id to the profile's own authority |
| get its keys signed under another node's id | the id came from its entry in the list of nodes | ids must match their places |
| have `node vouch --accept-loss` applied to another node | the node and boot came from its status | a status must name the node that was asked |

The rest of that answer is still one node's word. Replaying the signed deltas in the command would prove it, but they
hold tenants' names, which a node withholds until its directory is current, and `keys enrol` must work before then.

| Found sound | Why it holds |
|---|---|
| Writes applied off the loop | One lock orders them. A commit overtakes only other shards' changes, and is harmless if repeated. The loop publishes a commit after queueing it, and a lookup applies the queue that far. A ticket is reported only after the address that follows its last write is synced. |
| Lookups made ahead | The commit is read before the lookups. They are reused only if it has not moved, or if it is not before this term's first append and the stream has had none since. Event ids are keyed by stream. |
| Remembered seals | The digest covers the root, the signature and the whole enrolment. Retirement is judged outside the cache. |
| The ring of positions | It grows before it would overwrite an uncommitted entry, and shrinks only when those fill a quarter. |
| The gate's memory of shared shards | It is keyed by the directory's version, which is published after the effects. |
| Hand-over, the throttle, moving a lane between threads | None can do more than lose, delay or refuse a message, which the protocol allows. |

A cap on a follower's uncommitted tail was considered again and left out. With two members down, a third that is behind on
an older term gets no checkpoint, so it must hold its whole backlog. A bound from the term's proof is no use, since a hostile
candidate seals its own last position. The real fix is to keep the tail's metadata on disk.

## A pass for structure

A model that was new to the code followed one append and one forged frame from socket to disk. The path was as
[the manual](../docs/internals/architecture.md#one-append) gives it. It also searched the tree for repeated lines, unused methods,
dead links and stale names. It found no unused method and no bug, and did not read most of `cli`, `client` or `node/http`.
After the engine's split, two seeds' full traces were the same as before, byte for byte.

| Found | Now |
|---|---|
| `Engine` also ordered the loop's turns and built reports | `DutyCycle`, `Reporter` |
| `ShardSet` also ran timers, and shared its array with `Loop` and `Prefetch` | `Timers`, `ShardTable` |
| `HostedShard` also gave up damaged entries, and formatted evidence | `Repairs`, `Equivocation` |
| `LocalCluster` also kept the folder's list of nodes, and torture had a copy of its thread pool | `ClusterFolder`, `Parallel` |
| A shard's place in a table, on about thirty lines | `Shards.ordinal` |
| A majority, twelve times; a retired key, four times | `Shards.majority`, `Membership.isRetired` |
| The test of a vouch, and the choice between a sure majority and everyone, in both `Quorum` and `Tally` | `Quorum` alone |
| Two default timeouts and a delta's weight, each twice; two classes named `Replica` on one path | once each; `StoredReplica` |
| Scripted faults in four classes of several subjects, numbered from a list that is not here | sorted by subject, with no script changed |
| No test of the window of campaigns, the back-off by terms, or the delay that counts as harmless | `StrainTest`. Each of the three fails when its guard is taken out. |
| Copies that yield to late appends | removed, and [put back](moves.md#yielding-came-back) |

**Wrong guess:** that the pacing of copies and the store's own read-ahead could go too. Measured where each should matter,
[both](moves.md#pacing-measured-again) [help](bulk-reads.md#what-it-costs-the-appends).

| Left | Why |
|---|---|
| `Replica` and `Directory`, the longest classes of their modules | Each is one object's state, and much of it accessors. Another object in a replica is another cache miss for each entry. |
| `ShardSet` calls back into `DirectoryWriter`, which uses it | The directory is itself a shard, so its commits have to come back up. |
| The simulator's checks and the JavaScript verifier repeat rules | They are meant to be second implementations. |
| The launcher and `NodeJvm` each choose a heap and a collector | One sizes a node that has its machine, and the other many that share one. The flags that they have in common are in `jvm/*.args`. |
| Tests of live clusters run one class at a time | They choose free ports before they bind them, so side by side they could collide. |
