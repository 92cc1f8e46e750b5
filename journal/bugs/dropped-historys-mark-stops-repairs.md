# A dropped history's mark stopped the nodes from writing lost objects again

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After a put-back and `--drop-lost-history`, the store lost a new object that every node had. None wrote it again, and purges and `archive verify` failed.
- **Cause.** A purge in the lost history had left a mark at a later entry. A certified mark without its base must count as far as it points, since the store may have lost that base.
- **Fix.** A purge deletes each mark whose base its chain lacks, once it has stored its own.
- **Test.** `ShardPurgeTest.theMarksOfALongerHistoryDoNotStopItAndAreDeleted`.
