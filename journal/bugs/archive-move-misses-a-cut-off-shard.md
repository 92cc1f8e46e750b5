# A move of the archive was called complete while a replica set used the old place

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** One replica set was cut off from the directory, and went on serving. `archive set`, `archive flush` and `archive verify` all exited with 0. The set archived and trimmed into the old place,
  and 25 of 32 acknowledged events went when that was deleted.
- **Cause.** `ArchiveSummary` took the location that most nodes named, and every leader's figures, whichever place they were about.
- **Fix.** The location is that of the nodes with the current directory. A leader that names another speaks for no shard, so the flush waits for it, the verification fails, and the lag is unknown.
- **Not chosen.** Failing `archive set`: its order stands, and it is the verification that lets the old place go.
- **Test.** `ArchiveStatusTest.aMoveIsNotCompleteWhileALeaderUsesTheOldPlace`.
- **Cost.** None.
