# A lost index table kept trimmed events unreadable, though it could be made again

- **Found by.** A model tester, whose part was this round's changes to the archive.
- **How it showed.** The store lost a table that the replicas' own bases use, and that the newest base had merged away. Reads of trimmed events failed until the next trim.
- **Cause.** Only readers needed that table, and a reader's miss started no `Rewrite`. Nor did that look among the tables of the replica's own base.
- **Fix.** It does both now.
- **Test.** `FailingStoreTest.aTableThatOnlyReadersStillNeedIsWrittenAgain`.
- **Cost.** While readers miss an object that cannot be made again, their node tries it every 5 s.
