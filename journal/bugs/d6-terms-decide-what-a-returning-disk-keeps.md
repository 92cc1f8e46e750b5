# D6: after a put-back, terms decided what a returning disk kept

- **Found by.** A model tester, whose part was outages.
- **How it showed.** A disk that turned up overwrote an acknowledged event, and set nothing aside. With a lost move in its log it never joined.
- **Cause.** `HistoryChange.keeps` took a log of an earlier term for a prefix or an uncommitted tail. Disks that were put back win terms without what was acknowledged.
- **Fix.** After a put-back, a disk that missed the recovery keeps its log only if that ends with the chosen entry. A founder also sets aside a log with an uncommitted tail of an earlier term.
- **Test.** `GivenUpEventsTest.afterAPutBackNoTermShowsThatAFoundDiskHasNothingMore`; planted as `put-back-goes-by-terms`.
- **Cost.** A node that was merely behind, and missed such a recovery, sets its whole log aside and copies the shard again.
