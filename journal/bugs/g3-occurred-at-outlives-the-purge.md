# G3: an erased event's `occurred_at` outlived the purge

- **Found by.** A model tester, whose part was erasure.
- **How it showed.** After `gone`, 41 feed calls that halved `until` gave an erased event's time to the millisecond.
- **Cause.** The index keeps the least and the greatest time of each span, and no purge rewrites the index.
- **Fix.** From level 5 those bounds come from the entry's own time. They say only whether an event occurred at its append, within a day of it, or further off (`TenantRow.blurredAround`). Such a base is of format 3.
- **Rejected.** Rounding to a day or a month, which still gives away most of a date of birth. Keeping the bounds in the heads, which a purge sweeps: nodes hold those on their disks, and one erasure would blur a whole tenant anyway.
- **Test.** `TenantVolumesTest.noRowGivesAwayWhenAnEventOccurred`.
- **Cost.** A feed by time can no longer skip archived events that occurred over a day before their append, as imported ones do. It reads them all. That was not timed.
- **Left.** Volumes from level 4 keep their exact bounds, which the same test expects. A reader can still learn those, and merges carry them on.
  A model tester of this fix also found the exact time in a node's own `index-*` files, until those are merged (`RemovedAnswersTest.noFileKeepsWhenAPurgedEventOccurred`, an expected failure).
  Both need the purge to write the index anew, in the store and on the nodes. Blurring a node's own rows too would end all skipping by `occurred_at`, and would not clean old files.
