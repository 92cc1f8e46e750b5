# J24: a reader that accepts a loss can skip events, after a put-back that left no record

- **Found by.** A model's reading of the journal.
- **How it shows.** Every disk is put back, and the log grows with other events. No record of that is left, and a later recovery keeps those events. A reader of the first log, which has not
  called since, accepts the loss. It goes on from the later cut, and skips the events between the put-back and that. `FeedsAcrossHistoriesTest.butNotIfEveryRecordOfThatRecoveryIsLost` shows it.
- **Cause.** Both logs have the same history's name, and a cursor holds only the hash of its last entry. So nothing shows that the reader's log has the cut.
- **State.** Open. These were weighed, and none was built.

| Option | Verdict |
|---|---|
| Always start the shard again | Safe, but every ordinary loss would then repeat the whole feed, where the cut is promised. |
| Older anchors in the cursor | Only an anchor that is held is a safe place, and none is at the cut. One proves nothing of what lies after it, and many do not fit 4,096 shards into a save. |
| The term in the cursor | A put-back uses terms again. And most losses have an election in the lost part, which would then mean the start. |
| The time of the cursor's entry | It rests on clocks, and a put-back can take less than they may differ by. |
| **Name each start of all members** | It would work. A leader whom only restarted members elect puts a random number in its first entry, and bases keep the list. A history's name then covers it. A reader of a listed start goes on from the cut, or from the next start if that is earlier, and any other from the beginning. It changes control entries and bases, so it needs a level. |
