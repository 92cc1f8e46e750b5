# `status` said "no lag" of shards that had no leader

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** With two of three nodes down, the lag was 0, though 50 acknowledged events were not archived. That is when an operator chooses between a restore and a vouch.
- **Cause.** Only leaders measure it, and `ArchiveLine` summed those that it had.
- **Fix.** Unless every shard is measured, the lag is unknown: null in JSON.
- **Test.** `ArchiveStatusTest`.
- **Cost.** A script that reads the lag must expect null. A second field beside a false 0 would have misled those that do not know of it.
