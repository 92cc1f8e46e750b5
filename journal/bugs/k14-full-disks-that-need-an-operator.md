# K14: full disks that need an operator (open)

- **Found by.** Models' reading of [the journal](../full-disks.md). The simulator shows all three cases, and a fourth. None was run on real nodes.
- No fix was tried, since none is small and plainly safe. Each ends when room is made, and the tests check that the last acknowledged
  append is still there.

| Case | Cause | What a fix needs | Test in `FullDisksTest`, as a known bug |
|---|---|---|---|
| A member that can write nothing has many streams, and stays full. | A base's heads and its record do not fit in `last-reserve`. | A reserve that grows with the heads | `k14AMemberWhoseLastReserveCannotHoldTheHeadsStaysFull` |
| Such a member has all of a shard's events, and stays full. | `Follower.admits` takes entries without events on any disk. So the certificates of the archive's backlog queue in its log, and the base and each compaction wait behind them. 22 of them used up the simulator's 16 KiB. | Declining certificates that the others can commit, but no entry that an election needs | `k14AMemberWhoseLastReserveCannotHoldItsQueuedEntriesStaysFull` |
| A majority can write nothing before the shard is archived. They stay full, and it takes no writes. | A trim needs a committed certificate. | Room kept for certificates, which orders cannot take | `k14AMajorityThatCanWriteNothingBeforeItIsArchivedStaysFull` |
| Of five members one is down, one is full and far behind, and one has restarted. The shard takes no writes. | The restarted one counts once three others hold its seat. The full one cannot stand aside, since that election needs everyone. | A new rule for commits, checked in the model | `k14AShardWithAMemberDownOneFullAndOneRestartedTakesNoWrites` |

The second was found because the first's control, with one stream, stayed full too. The control passes once the member has missed an event,
and so takes no later entry: `aMinorityThatHasLittleToWriteEmptiesByItself`.
