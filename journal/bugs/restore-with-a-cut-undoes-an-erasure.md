# A restore with a cut undid an erasure

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** One bit flipped in a volume between a stream's events and its erasure. `--cut-at-damage` exited 0, and the stream could be read.
- **Cause.** Only recoveries looked for erasures past their copy.
- **Fix.** A restore makes the same search (`ErasuresPastCut`), and puts the result in the bundles. The shard answers nobody until it has made them again.
- **Test.** `PutBackOrdersTest.andARestoreKeepsThoseThatFollowItsCut`.
- **What a second tester broke.** A cluster was lost just after a recovery or a restore, with a volume of the new history archived and the kept erasures not yet. The next restore took that history for one that had
  gone on without them. It now asks, as a recovery does, whether the shard has served anybody since (`KeptErasuresTest.soDoesARestore`).
- **Cost.** A damaged or forked shard's bases are all read once more, as are every shard's with `--era`.
- **Left.** Erasures that keys in force do not prove are only named, since a thief or a copy of the cluster could otherwise erase streams. That includes those which an earlier restore kept and never archived.
  Clients refuse the restored cluster until the operator gives them its authority, which leaves time to erase again. A cut of the directory still loses later deletions (`RestoreTest.aTenantThatWasDeletedAfterAGapInTheDirectoryStaysDeleted`, an expected failure).
