# E2: a feed by time gave one page for ever, or repeated events

- **Found by.** Two model testers, whose parts were the newer calls and the known issues.
- **How it showed.** With `since` and `type`, a batch that held an erased stream came again on every page. With `since` alone, a reader that had stopped inside such a batch got some events twice.
- **Cause.** Such an entry has no place within it, so only its last event had the place after it, and the type filter could drop that event. The repeat is because a place within an entry counts the
  events that the times admit, and nobody knows that of removed ones.
- **Fix.** The last event that a feed carries of an entry has the place after that entry.
- **Test.** `GapsTest.aPageByTimeAndTypeMovesPastAnEntryWithAGap`.
- **Open: the repeat.** A place must count all of the feed's events in the entry, whatever their times. The node must then say which it left out, and the cursor which count it holds. Both need level 5.
  Having a gap count only admitted events fails after a purge, which must destroy those times. `GapsTest.aPlaceWithinAnEntryOutlivesAnErasure` is expected to fail.
