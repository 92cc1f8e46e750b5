# A found disk led a stalled shard for ever

- **Found by.** The simulator, when another change shifted a seed of `FoundDiskTest`.
- **How it showed.** After a put-back at level 3, a disk of the other history won an election. The shard took no writes, and the disk was never copied afresh.
- **Cause.** It asked the majority to sign the entry at which their logs ended. That was in an uncommitted tail, which nobody signs.
- **Fix.** Each round of `LogAudit` also asks a member for the entry before its last rival.
- **Test.** `FoundDiskTest.itsBaseTakesThePlaceOfNoCommit`, whose third seed failed without it. No script sets that tail up on purpose.
- **Cost.** A long tail takes a round, of five failure timeouts, for each entry.
