# Nodes read erased events from the old place after `gone`

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After a move had ended, a stream was purged, and the new place lost an edition. A read fetched the original from the old place into a spool file, while the list said `gone`.
- **Cause.** A process fell back on the old place until it restarted.
- **Fix.** It does so only while the move is open, during which nothing is gone.
- **Test.** `TrimmingTest.theOldPlaceIsReadOnlyUntilItsMoveHasEnded`.
- **Cost.** `cluster upgrade` to level 5 also ends the fallback of an earlier move, so make the second copy first.
