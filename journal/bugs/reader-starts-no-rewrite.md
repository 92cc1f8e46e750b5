# A lost index table kept trimmed events unreadable, though it could be made again

- **Found by.** A model tester, whose part was this round's changes to the archive.
- **How it showed.** The store lost a table that the replicas' own bases use, and that the newest base had merged away. Reads of trimmed events failed until the next trim.
- **Cause.** Only readers needed that table, and a reader's miss started no `Rewrite`. Nor did that look among the tables of the replica's own base.
- **Fix.** It does both now.
- **What failed.** At first readers shared a shard's 5 s of rest with other work. A model's review found that readers who kept missing a trimmed volume then took every turn, and a trim's lost volume was not written again. They now rest apart.
- **Tests.** `FailingStoreTest.aTableThatOnlyReadersStillNeedIsWrittenAgain` and `readersWhoKeepMissingATrimmedVolumeHoldUpNoOtherRewrite`.
- **Cost.** While readers miss an object that cannot be made again, their node tries it every 5 s. Their misses of another object of that shard compete for those turns.
