# Damage is mended by writing the segment again

**Problem.** A repair was a patch file over one run. The bad bytes stayed in the log, and only entries had patches. One
flipped bit in a block's seal on each of three nodes, each "repaired", stopped every shard at the next restart: replay met
the seal, called it a hole, and counted all of the node's replicas as empty. A bad hard state, commit, drop, directory
record or group header did the same at the next rebuild, and nothing had even tried to repair those.

Two more faults were in the fetching. It kept 1,024 wanted entries and asked only for the first 16. A copy is checked
against its term's first entry, so if that was found damaged after the others, it was never asked for and nothing moved.
And a node said nothing of damage that it found at a start.

## Options

| | For | Against |
|---|---|---|
| A patch for each kind of record | small | A zeroed sector does not say what it held, or where its records began. The hole stays, and so does the bad sector. |
| A record that says "this hole is made good" | cheap: no rewrite | A new kind of record, so no way back to the last release. A loss record followed by every hard state would say it in the old format, but the last release does not find patches inside a hole, and would lose those entries without admitting it. |
| Write the bytes back in place | no extra room | They cannot be made again, and a synced block would be written twice. |
| **Write the segment again** | The compactor does that already, and every release reads the result. No hole is left to explain, and the bad sector is given back. | A segment's worth of I/O and room for one bit. Reads of a compacted segment search its table. |

Only the last was built; the others fail on correctness, not on cost.

## What it took

The index says which runs lie in a range, and the catalog which directory records. Nothing says which hard states, commits
and drops did, so all are written again from memory. That is about 700 bytes for each replica and 28 for each other shard, by
the records' sizes. The drops matter: without them a rebuild revives a replica from whatever compaction has left of it.

A segment is replaced only after a check that rests on nothing but the compactor's own scan: each address that the index
has in one of its holes must have been filled from a patch. A block can span segments, so after a hole it reads on to the next seal.

Patches that the last release left are taken as damage at the first start, and so get the same treatment. Replay also
forgives a hole that is one record, if a sound entry names it as its seal: each such entry is patched or is a hole itself. A
zeroed sector that the last release patched cannot be forgiven like that, since it may have held a vote. A start that replays
it counts the node as empty once, as that release would, and then mends it. A rolling upgrade meets that one node at a time.

## Wrong guesses

- Taking an entry without its seal at a start, since its bytes are sound. An earlier start may have dropped it and recorded the
  loss, and after `--accept-loss` the shard may have gone another way. Replay must never find more than it did before.
- Searching a group for the next record after a bad length. A record's checksum has no secret, so a tenant could put one
  in a payload. The index finds those records instead.
- Deleting patches without syncing the folder. After a power loss they came back, and passed for new damage.

## Checks

`MendingTest` damages every record and every sector of a log with all eight kinds, under a running and a stopped store. The
simulator's bad sectors end with a scan and a rebuild, and a disk that is mended counts as sound again, so one seed can damage a majority in turn.
