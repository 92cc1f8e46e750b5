# A drill's data folder passed where the replay stopped at the pin

- **Found by.** A model tester of the fix in `drills-data-folder-is-taken.md`, on real nodes.
- **How it showed.** Production had had exactly one order since the drill's copy. `node add` onto the drill's data folder was not refused, and after a rebalance the directory took no writes.
- **Cause.** The new bundle's pin fell inside the delta that begins the drill's era, so the replay rejected that delta. The check looked at the replayed copy, which had no era.
- **Fix.** Where the replay stopped short of the pin or of the last note, the check also reads the stored deltas for an order that begins an era. The rule is the same: the bundle must have that era's authority.
- **Not done.** Comparing the era of a stored term with the replayed one would refuse a rightful node with a damaged note before its era. Comparing it with the pin's would pass a drill whose era has production's number.
- **Test.** `DrillsDisksTest`, after one order. `aNodeOfTheRestoreStartsThoughItsReplayStopsBeforeTheEra` is the rightful case.
- **Cost.** Such a start reads the directory's notes once more.
