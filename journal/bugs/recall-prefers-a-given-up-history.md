# A second accepted loss went back to what the first had given up

- **Found by.** A model tester, who tried to break the recoveries' newest fixes.
- **How it showed.** A member was away at an accepted loss, and drained. At a second loss it was started, as the manual says, and the shard was recalled to it beside a survivor. The shard stalled, or the survivor's acknowledged events were replaced.
- **Cause.** The command compared copies by their length alone.
- **Fix.** A copy that lacks a move which another has is left out (`ClusterStatus.holdersToRecall`).
- **Test.** `ClusterDiagnosisTest.aLongerLogThatLacksAMoveIsNotRecalled`.
- **Cost.** None.
