# E5, J33: usage counted removed events as stored

- **Found by.** A model tester, whose part was the known issues.
- **How it showed.** With none of 30,001 events left, `events_stored` was 20,001, then 10,001, then 1.
- **Cause.** Each call counted a part of what was removed, and answered with that.
- **Fix.** A call takes turns until the count covers every removal that was committed when it began, or gets `unavailable`. The next call goes on from there.
  A count that began again at each removal would never end beside a retention, so later counts add only what has been removed since (`RemovedUsage`).
- **Tests.** `StoredUsageTest`: a large removal, and random erasures beside three nested retentions, against a plain model.
- **Cost.** After a large removal or a restart, the appended totals are refused too until that replica has counted. Each replica counts for itself. Once a shard has a removal,
  a tenant that asks often has each of its new entries read once more, in search of erasures.
