# Trimming, and what a replica keeps

A node of Harbor Row gains 360 GB a day, and a moved shard copied its whole history. [The archive](../docs/internals/archive.md) ends both.

## Choices

Only the chosen options were built. The figures in this table are calculated.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What a replica needs of the past | One base: roots of hashed trees | A list of certificates and volumes | Seven years are over 100,000 volumes for each shard. With a base, only the newest certificate matters. |
| Where the certificate goes | In every control entry | A new kind of entry | A start already finds the newest control entry, and a follower already checks each against the last. |
| A volume's size | 16 MiB | 256 MiB | It is built and checked in memory on one core. Harbor Row makes 2.7 million a day, and a restore loses minutes, not an hour. |
| Objects' names | A random attempt | Their hash | A store that takes bad bytes under a name keeps them, and the same volume would have that name for ever. |
| How a member checks | It makes the base again from the store's bytes, and compares the end | Reading its own log | The chain makes them equal, and one shard's entries are random reads of the shared log. |
| Local ids | As long as their entries | Seven days | A match needs the entry anyway, to compare the content. |
| Freeing a segment | Compaction, joining what is left | Deleting it, with a gap that the anchor records | Directory records and idle shards' last entries are in every few segments. Compaction also judges each record by itself. It costs one more read of the log. |
| Proof of a base | The certificate if its signers are in force; else a checkpoint; else no base | Always a checkpoint | A member that is behind cannot seal one, and may be needed for the majority. |

Bodies are not grouped by tenant: a volume is the runs that members copy. Erasure will need a new form of volume, and a base has a format number for that.

## What the simulator found

| Fault | Found by | Mended by |
|---|---|---|
| After damage, old entries stay in the log, cut off, and the replica fetches them again in other runs. A rebuild that began at a later trim linked the old ones, and then could not take the new. | 1 seed of 200 | A base's record gives the address at which to begin. |
| A member was behind the trim, and a signer was removed. No certificate was in force, and no checkpoint could be made without that member. We had foreseen it, and wrongly thought it rare. | 3 seeds of 200 | The leader copies the entries out of the archive. |
| A rebuild's first pass ignored a base that trimmed less than an earlier one's end. | `TrimTest` | It records the last base, whatever it did with it. |
| After an outage that filled the disks, the backlog's certificates took the last room before anything was trimmed. | `TrimmingTest` | While a member's disk is full, each volume waits for the trim of the last, and trimming may use half of the `reserve` file. |
| A read of a store that hung was never answered. | 1 seed | The loop gives a reader up after eight failure timeouts, but only while it is queued or inside a call, so a refused append cannot go on to commit. |
| A leader that needed a member which was behind the trim stepped down just before its wait for a checkpoint ended, in every term. | 1 seed of 300 | It copies out of the archive at once. |
| The simulated disk's free space overflowed when added to, so every node trimmed all it could, whatever its retention. | A new test | It reports 2^50 bytes. |
| Two busy filter pages in one slot of the file on disk drove each other out. | `TrimmingTest` | Each page has four slots. |

Five planted bugs, among them an early trim, are each caught by `sim/run --archive` within 11 seeds.

## Measurements

Five nodes of 1 GiB, the load and a folder as the store all shared one virtual machine of 8 cores and one disk. Events were 2 KB, and `local-retention` 256 MiB.
[Later runs](an-hour-with-an-archive.md) used S3 and one-core nodes.

| Run | Result |
|---|---|
| 2,000 appends a second on 32 shards for 9 minutes, with four kills and one deleted snapshot; one run | A node's folder stayed between 313 and 460 MiB, in 48 to 53 files, while the archive grew to 2.2 GiB. It was 1.62 to 1.74 GB resident, and 2.86 GB during the audit. All 1,065,895 events read back and verified. p99 27 ms, and 74 ms in the worst 5 s. |
| CPU for an append at 5,000 a second, six pairs | 4, 5, 7, 9, 12 and 13% more with the archive |
| p99 in those runs | 30 to 50 ms without, and once 328; 65 to 249 ms with |
| The same at 10,000 a second, which nearly fills the machine; three pairs | 12, 15 and 25% more CPU. With the archive 1.3 to 5.8% of appends were refused as overload, and none without. A store in memory, or no trimming, refused up to 7.4% too, so we suspect the cores. |
| A feed of 668 MB through the command, about three quarters of it trimmed | 151, 157 and 167 MB/s |
| One stream of 668 MB, from a replica that had none of it | 133, 233 and 241 MB/s |
| An emptied replica of that shard | It copied 9 MiB, and the cluster was healthy when first asked, about 4 s after its start. |

The store's files were probably in the operating system's cache for the reads.

## Left

- The tail of latency is worse with an archive. All shards reach the retention's edge together, and so cut together; spreading them has not been tried.
- A stream with a small share of its shard costs a request for each event. Only rewriting volumes by stream would mend that.
- Random ids were measured only over minutes of history, whose filters fit in memory.
- Tables stop at 128 million rows, so a busy shard gains one a week, and a random id probes each that its stream spans.
- Peers do not serve heads, so a new replica waits out an outage.
- The scrub and the look before a trim only sample. A lost volume is written again while a member has it; a lost table or base is not.
