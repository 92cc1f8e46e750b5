# J24: a reader that accepts a loss can skip events, after a put-back that left no record

- **Found by.** A model's reading of the journal.
- **How it shows.** Every disk is put back, and the log grows with other events. No record of that is left, and a later recovery keeps those events. A reader of the first log, which has not
  called since, accepts the loss. It goes on from the later cut, and skips the events between the put-back and that.
- **Cause.** Both logs have the same history's name, and a cursor holds only the hash of its last entry. So nothing shows that the reader's log has the cut.
- **Fix.** A put-back restarts every member. From level 5, a term that no seated incarnation voted for is a `ColdStart`, and every control entry repeats the log's last 16, so bases and restores keep them. Followers check the list.
  A cursor's history names the last one. Its reader goes on from the cut, or from before the next cold start if that is earlier. With a name that the log lacks, it starts again.
- **Tests.** `FeedsAcrossHistoriesTest.andNotPastThePutBackIfEveryRecordOfThatRecoveryIsLost`, which was the expected failure, `aPowerCutBeforeTheLossLeavesTheReaderAtTheCut`, `LineageTest`, and the planted `cold-start-has-no-name`.
- **Cost.** If all members restarted within the lost part, the reader gets the shard again. After a cold start, cursors have the format that Java clients from before level 4 cannot read, and about 5 more characters for each node that led one.
  The name comes from the leader's process, not its replica, so that 4,096 shards still fit a save.
- **Limits.** A put-back to copies from below level 5 leaves no name. Nor does one that restores the processes' memory too. A name has 20 bits, so one put-back in a million passes.
- **A wrong guess.** The name was first put into the history's low bits as it was. `LineageTest` showed that two recoveries with close ids then pass for one.

These were weighed:

| Option | Verdict |
|---|---|
| Always start the shard again | Safe, but every ordinary loss would then repeat the whole feed, where the cut is promised. |
| Older anchors in the cursor | Only an anchor that is held is a safe place, and none is at the cut. One proves nothing of what lies after it, and many do not fit 4,096 shards into a save. |
| The term in the cursor | A put-back uses terms again. And most losses have an election in the lost part, which would then mean the start. |
| The time of the cursor's entry | It rests on clocks, and a put-back can take less than they may differ by. |
| The seats' hash in the cursor | It needs no new entry, but differs for each shard, and any one restart in the lost part would mean the start. |
| A ruling for each cold start | A second leader could take events before it is committed. |
