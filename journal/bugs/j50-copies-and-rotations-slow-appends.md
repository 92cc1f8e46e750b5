# J50: a copy, a rotation or a purge got appends refused

- **Found by.** A model developer, in [the hour](../the-hour.md); and a model tester, whose part was the core. [The pacing of appends](n5-archiving-falls-behind.md) had brought this cause in.
  The failures that `66bfdd3c` had in the same minute of the hour were never traced.
- **How it showed.** While the hour's emptied node copied, its peers' cores were full, and the archive's backlog rose from 0.8 to 1.4 GB. About 250,000 appends were refused in five minutes, with 65 GB free.
  With 48 shards and a sound S3 store, a rotation got 400 refused, and a purge 1,287.
- **Causes.** The slack was a sixteenth of `local-retention`, which was half a minute of the hour's load. But that setting says what to keep, and nothing of what a disk can hold.
  And a rotation or a purge has every shard cut a volume. Those go one at a time, so a busy shard waited for them all, while they earned it almost no credit.
- **Fix.** The slack is a sixteenth of what the disk could keep, as it already was without that setting. Shards that are two volumes behind get every other place in the line.
  Each trim also searched the archive's whole backlog for its certificate, so a node that fell behind had more to do. It now goes on from where the last one ended.
- **Tests.** `ArchivePaceTest.aBacklogThatTheDisksHaveAmpleRoomForSlowsNothingHoweverLittleTheyKeep` and `SmallFlushesTest.aShardThatIsBehindDoesNotWaitForTheVolumesOfAllTheOthers`;
  planted as `local-retention-paces-appends` and `busy-shard-waits-for-every-sweep`. The search has no test of its own.
- **Cost.** With a small `local-retention` on a large disk, each leader's backlog may reach 4% of the disk before callers are slowed. The folder is then that much larger, and the archive that much older.
