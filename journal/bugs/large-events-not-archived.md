# A shard of large events was not archived, and its lag was hidden

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After 6,000 small events on one shard, 80 MB of large ones on another waited for the hourly volume, and `status` gave a far smaller lag.
- **Cause.** The size of what waited was its count of entries times the mean of all the node's entries.
- **Fix.** The leader adds up the entries' own sizes from the log's index, off the loop (`Looker`). Past two volumes' worth it samples the rest.
- **Rejected.** Sampling alone misses a few large events among many small ones. A counter on the path of appends would know nothing after a restart.
- **Test.** `FailingStoreTest.theLagIsTheSizeOfTheEntriesThatWait`.
- **Cost.** A leader looks up each entry once or twice more in its index, under the budget. This was not timed.
