# Planted bugs that their checks no longer caught

- **Found by.** The first whole run of `sim/plant` since `66bfdd3c`, on `42b89688`.
- **Fix.** No rule was broken in the product. Each check was made to fail with its bug again.

| Planted bug | Why it survived | Its check now |
|---|---|---|
| `block-commit-counts-an-unsynced-copy` | No script had a block counted before the replica's own sync. A first try with two acks did not either. | A third ack that leaves the entry out |
| `batch-forgets-a-lost-reply` | None of 300 seeds reached it. | `BatchTallyTest` |
| `audit-only-the-ends` | The replica also finds a rival by asking for ever earlier entries. | The script holds those answers. |
| `bar-outlives-a-restart` | The voters' timers ended first, and they forgot their bars. | The candidate asks again before that. |
| `copy-all-replacements-together` | Shards of unequal length passed for copies in turn. | A bound of a quarter, where it was a half |
| `founding-is-not-recorded` | The rule for clusters below level 5 covers a shard with tenants. | A shard with none |
| `listen-until-level` | Orders and heartbeats were delayed alike, so a node was level now and then. | Orders come later than heartbeats. |
| `rival-only-at-the-end` | Asking for ever earlier entries finds the rival too, one entry a round. | 60 entries that nobody signs |
| `slow-sync-waits-for-a-flush` | Both waits had become shorter: 2.8 ms, and 3.3 with the bug. | A bound of 3.05 ms, where it was 3.35 |
| `vouch-for-a-blank-disk` | The directory's record of a founding now stops those members first. | The same script, cut off from the directory |
| `vote-by-length-alone` | None of 1,000 seeds reached it. | A script that `MisledReplicaTest` already had |
