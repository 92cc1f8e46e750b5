# Some reads failed during a move of the archive (partly open)

- **Found by.** A model, which listed where the manual narrows the brief.
- **How it showed.** Between `archive set` and the operator's second copy, events that were archived after the first copy, and then trimmed, were `unavailable`. Nothing was lost, and no answer was wrong.
- **Cause.** Nodes used one place, and never copy objects.
- **Fix.** A node that sees a move keeps the old place open. A reader that the new place tells "no such object" asks the old one (`Histories.readPart`), and checks the bytes as ever. The missing object still raises
  its alarm. Trims, scrubs and `archive verify` see only the new place, so nothing comes to depend on the old. If the old one fails or [hangs](h9-a-store-that-hangs.md), it is left alone for a minute.
- **Later.** From level 5 the directory keeps the old place for as long as the move lasts, so a restart does not forget it. Another S3 server gets the keys that it was last shown.
- **Still open.** A node that restarts has no keys for another S3 server, since it has one file of credentials.
- **Not chosen.** Having `archive set` refuse a copy that lacks what is trimmed: nodes trim on between its look and its order, and it would refuse the way out of a store that has failed.
  Having it make the second copy: each trim takes the newest base, so it would need all that the old place has gained, which can be hours of one thread's work.
- **Tests.** `ArchiveProceduresTest.whatWasTrimmedDuringAMovesFirstCopyIsReadFromTheOldPlace`, and
  `HistoriesTest.thePlaceThatAMoveLeftGivesWhatIsMissingAndRestsAfterItFails`.
- **Cost.** Until a node restarts, a read of an object that the archive lacks also calls the old place.
