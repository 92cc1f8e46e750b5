# Some reads fail during a move of the archive (open)

- **Found by.** A model, which listed where the manual narrows the brief.
- **How it shows.** Between `archive set` and the operator's second copy, events that were archived after the first copy, and then trimmed, are `unavailable`. With the default retention that takes a first copy of three days,
  or crowded disks. Nothing is lost, and no answer is wrong.
- **Cause.** Nodes use one place, and never copy objects.
- **No fix was tried.** Nodes would have to read from both places, and so hold both credentials and wait for an old store that may hang, which is what [`archive set` must end](h9-a-store-that-hangs.md).
  Having `archive set` refuse a copy that lacks what is trimmed was weighed too. Nodes trim on between its look and its order, and it would refuse the way out of a store that has failed.
- **Test.** `ArchiveProceduresTest.whatWasTrimmedDuringAMovesFirstCopyDoesNotReadUntilItsSecond`, which is expected to fail.
