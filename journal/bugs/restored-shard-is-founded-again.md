# An accepted loss made a restored cluster's archive unrestorable

- **Found by.** A model tester, who tried to break the recoveries' newest fixes.
- **How it showed.** In a cluster that had once been restored, a shard with no copy in reach went on from empty disks. Flushes succeeded, but every later restore was refused, or had none of the shard's new events. `b6150dae` left such a shard down.
- **Cause.** This round lets a settled generation elect on a log from before it. That log then lacks the era's first entry, by which a restore knows its own history.
- **Fix.** Such a log does not stand (`Host.mayGoOnFrom`).
- **Not chosen.** Teaching the restore a history that begins below its era's cut. To restore again also brings back what the archive has of the shard.
- **Test.** `AbandonedArchiveTest.aRestoredShardIsNotFoundedAgainOnEmptyDisks`.
- **Cost.** That shard stays down until a member with a copy returns, or the whole cluster is restored.
- **What the first fix missed,** as its tester showed: `status` still promised an election, and `--accept-loss` waited for its whole timeout. Its alarm was also raised, for good, by emptied members beside a survivor. The alarm is gone, and `status` now advises the restore (`ClusterDiagnosisTest.aRestoredShardWithNoCopyNeedsAnotherRestore`).
  That advice at first left out a member that was only stopped, once the others were vouched for.
