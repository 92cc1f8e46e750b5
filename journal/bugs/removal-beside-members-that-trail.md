# `node remove` was refused while two members were seconds behind

- **Found by.** A model developer, in [a small run of `frames-in-flight`](n6-frames-in-flight.md). [The fix of D2](d2-a-member-far-behind-counts.md) had brought it in.
- **How it showed.** Two of each leader's four followers got everything 2.6 s late, and the removal of a third was refused for as long as the load went on.
- **Cause.** A member had half a second to reach what was committed at a look. The command looked again for 10 s, but each look raised the mark.
- **Fix.** A check keeps each shard's mark from the first look in which the shard served, while its history stays the same (`ClusterStatus.after`). Everything else about a member comes from the newest look.
  Only the count of a majority uses that mark. Last copies and recoveries go by the newest look alone.
- **What went wrong.** At first a change of leader reset the mark. Among thousands of shards, one would then often have refused the whole removal.
- **Tests.** Three in `ClusterDiagnosisTest`, from `membersThatFollowABusyShardBySecondsCountOnceTheyReachTheFirstOfSeveralLooks` on. With real nodes and links 5 s late, the removal was ordered after 7.2 s.
- **Cost.** A member that counts may be up to 10 s behind, so commits may wait that long once the node is gone. One that is further behind still does not count.
