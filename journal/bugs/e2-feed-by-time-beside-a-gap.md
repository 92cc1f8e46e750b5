# E2: a feed by time gave one page for ever, or repeated events

- **Found by.** Two model testers, whose parts were the newer calls and the known issues.
- **How it showed.** With `since` and `type`, a batch that held an erased stream came again on every page. With `since` alone, a reader that had stopped inside such a batch got some events twice.
- **Cause.** Such an entry has no place within it, so only its last event had the place after it, and the type filter could drop that event. The repeat is because a place within an entry counts the
  events that the times admit, and nobody knows that of removed ones.
- **Fix.** The last event that a feed carries of an entry has the place after that entry.
- **Test.** `GapsTest.aPageByTimeAndTypeMovesPastAnEntryWithAGap`.
- **Fix of the repeat.** From level 5 a page by time gives each event's rank among all the feed's events in its entry, and a place holds that. Having a gap count only admitted events
  would fail after a purge, which must destroy those times. A place in an entry's first stream keeps the old form if nothing before it was left out, since no removal can change that count.
- **Tests of that.** `GapsTest.aPlaceWithinAnEntryOutlivesAnErasure`, and `ReadersTest`.
- **Cost.** Two or three bytes for each event of such a page. A Java client of an earlier release refuses a cursor with a ranked place, and a wide group saves those whole.
  A cursor from below level 5 can still repeat events, once: it does not hold the count.
