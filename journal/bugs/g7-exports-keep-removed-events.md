# G7: an export had removed events, or could never be finished

- **Found by.** Model testers, whose parts were the known issues and time.
- **How it showed.** An export had bodies that had expired before it began, if any more expired before its end. After an erasure, every rerun of an interrupted export failed, or else
  ended well with the erased events.
- **Cause.** A stub verifies only with its removal, and a shard keeps only the newest step of an expiry. If that was past the export's end, the node gave all that was not purged.
  A resumed export never asked what had been erased meanwhile, and the refusal of its last entry passed by the code that starts again.
- **Fix.** A node notes the tenant's rulings when it answers an export's challenge (`BegunExports`). It gives an expired body only if that note shows that it was still kept then. So an old
  checkpoint no longer gets a reader expired events either. A resumed export first reads the log since its end for erasures, and starts again if it finds one, or meets a stub that it cannot cover.
- **Rejected.** Giving only stubs, with which no export would finish while a retention moves on. Searching the log backward for the step before, which has no bound. Stripping
  the file afterwards, since the node would still send the bodies.
- **Tests.** `ResumedExportsTest`. All three failed before.
- **Cost.** A running export fails if it needs a node that missed its start or has restarted, and expiry has moved on since. A resumed one reads the tenant's later entries once.
