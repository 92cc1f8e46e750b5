# Emptied newcomers refused to vote for a leap

- **Found by.** A model that was fixing another recovery, on a tester's script, within minutes of [the leap](returning-member-undoes-a-recovery.md).
- **How it showed.** A shard in the joint step of a move lost two of its new members' disks. After the advised vouches it had no leader.
- **Cause.** A voter allowed a leap only if one of the members in its own log was vouched for. An emptied newcomer's log names the founding members.
- **Fix.** It looks at the ballot's voters (`Terms.mayLeapTo`).
- **Test.** `ReturningMemberTest.vouchedNewcomersVoteForALeap`.
- **Cost.** None.
