# A recalled shard used its lost terms again

- **Found by.** A model tester, who tried to break [the leap](returning-member-undoes-a-recovery.md).
- **How it showed.** A former member returned with a trimmed, lost history, and kept it. The shard's move back waited, with no alarm, until the new log had outgrown the lost one.
- **Cause.** A candidate leapt only when a voter was absent. A recall's voters are all present, and the absent members are no longer among them.
- **Fix.** A log from before the settled generation leaps too.
- **Test.** `ReturningMemberTest.soIsAMemberOfAShardThatWasRecalledWithoutIt` now asserts the term.
- **Cost.** One more round of pre-votes.
