# G3: an erased event's `occurred_at` outlived the purge

- **Found by.** A model tester, whose part was erasure. A model tester of the first fix found the rest.
- **How it showed.** After `gone`, 41 feed calls that halved `until` gave an erased event's time to the millisecond. The time was also in a node's `index-*` files.
- **Cause.** Both indexes keep the least and the greatest time of each span, and no purge rewrote either.

| Where | Fix | Test |
|---|---|---|
| New volumes | From level 5 the bounds come from the entry's own time. They say only whether an event occurred at its append, within a day of it, or further off (`TenantRow.blurredAround`). Such a base is of format 3. | `TenantVolumesTest.noRowGivesAwayWhenAnEventOccurred` |
| Volumes of level 4 | A shard's first sweep at level 5 merges its whole index into one table, and widens their rows there and in the heads (`EarlierRows`). The base says so, and the purge deletes every table from before it. Old volumes are then proved through the new index. | `EarlierRowsTest`; `ShardPurgeTest` stops and overtakes such a purge at each change; one seed in four of `--erase` |
| The same, with a damaged table | The sweep leaves the index alone. The purge deletes the events, and calls nothing gone until the table is back. | `DamageAfterPurgeTest.aLostTableOfLevelFourKeepsRemovalsFromBeingGoneUntilItIsBack` |
| A node's index | A wipe ends by writing every file of keys again. Dead rows go, and a row that is partly trimmed loses its times. | `TrimTest`, after each step and crash; `RemovedAnswersTest.noFileKeepsWhenAPurgedEventOccurred` |
| A node that `66bfdd3c` wiped | Its manifest lacks a last byte, so nothing counts as wiped. That release ignores the byte, so going back needs no new index. | `TrimTest.anEarlierReleasesWipeIsMadeAgain` |

- **Rejected.** Rounding to a day or a month, which still gives away most of a date of birth. Keeping the bounds in the heads: nodes hold those on their disks, and one erasure would blur a whole tenant anyway.
  Blurring a node's own rows, which would end all skipping by `occurred_at`. Widening only the rows of tenants with removals, since each later purge would write the index again.
  Taking each old row's time from its own base, since one lost base would then stop every sweep.
- **Guessed wrongly.** The purge first asked the swept base whether the shard had records. After a purge at level 4 that base is older than they are, and a damaged index passed for gone.
- **What a tester broke.** The purge deleted the old index without reading the new one. One flipped bit there, which a node could still have mended, then made all of the shard's events unreadable.
  It now reads the whole new index before it begins, and again before it deletes (`EarlierRowsTest.theOldIndexStaysWhileTheNewOneIsDamaged`).
  And a node that missed that purge never caught up: a volume with no events now leaves nothing to read after its chain, which the read-back did not expect (`aVolumeWithoutEventsIsStillReadBack`).
- **Cost.** A feed by time cannot skip archived events that occurred over a day before their append, as imported ones do. After that one sweep, a feed with an earlier `since` skips nothing of level 4.
  The sweep reads and writes the shard's whole index, and its next certificate waits for that. Each wipe writes a node's files of keys again. None of this was timed.
