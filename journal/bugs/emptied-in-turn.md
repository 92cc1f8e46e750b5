# Members that were emptied or removed in turn lost a damaged volume

- **Found by.** A model's reading of [the fix for a pause](pause-releases-a-move.md). The simulator showed it, and then real nodes.
- **How it showed.** The store had damaged a volume that no node had trimmed. Each member in turn lost its disk and counted again, and no copy was left. Removals without a drain did the same.
- **Cause.** An emptied member started from the newest base, and nobody read back what that passed over. Only a member that left was asked, and it inferred the others' copies from the generations.
- **The same mistake elsewhere.** A move counted on members that had been emptied. A full member gave up entries that its leader, having started from a base, could not read back for it.
  A model tester of the operator's tools found that one too, with both old members full.
- **Fix.** The members say how far back they answer, and the leader counts (`Keepers`). What no majority answers for is read back by one that keeps it, before a voter is offered a base and before a move ends.
  Until then the shard visibly lacks a member, so `safe-to-stop`, `node remove` and `cluster restart` refuse as they always did. An alarm names the node that reads, so `status` also says what a drain waits for.
- **A member that is far behind** takes the same path, since an old disk looks the same. One that kept its data and is needed for commits waits only until what it gives up has been read back: a majority committed what it lacks.
- **A wrong guess.** The first fix let such a member go at once, since its leader had trimmed, and so read, all that it kept. But damage stops the old members' trims, and not those of a leader that started past it.
  The tester's script with full disks still lost its events, as each old member was needed in turn (`norDoesAMemberThatTheMajorityNeeds`); a second tester found the same.
  Nor was a member that is behind asked, if a majority kept up: what only it keeps was read back once before. The store may have damaged it since, so it now reads too (`norDoesTheLastKeeperWhenItFallsBehind`).
- **Rejected.** Counting the newcomer at once and reading afterwards: that needs a new state in every report, and a stored record of the debt. Copying from the leader's oldest volume: the leader may itself have started from a base.
- **Tests.** `LastCopiesTest.norDoMembersThatAreEmptiedInTurn` and `EarlierSkipsTest`; planted as `emptied-member-waits-for-no-look`, `move-counts-emptied-members` and `minority-answers-for-the-keepers`.
- **Replaced tests.** The known bug's test waited for all three emptied members to count, which is now the fault. `TrimmingTest.soDoesAnEmptiedReplicaAfterAMove` had the second of three members lose the log in an outage, and
  expected it back. That one now waits (`theSecondMemberToLackTheLogWaitsOutAnOutage`). The test's move now replaces two members, so the last keeper has read back before the outage; its assertions are as they were.
- **Cost.** The second of three members to lose the log within the days that nodes keep it, or the third of five, counts only after that log has been read back. That can take hours, or as long as the store is down or the damage stays.
  If a far-behind member is needed for commits, and its leader has since restarted or started from a base, the shard takes no writes until that member has read back its own log.
  A node forgets at a restart what it read for its trims, so soon after restarts even the first may wait for the few volumes by which the members' trims differ. Any offer to a voter, and any archived shard's move, takes a round of questions more.
  Two messages of level 3 were changed before their release.
- **Below level 3 the loss remains** (`atLevelTwoMembersThatAreEmptiedInTurnLoseADamagedVolume`, which is expected to fail). Only the member that keeps the volume can find the damage in time, and no message of level 2 asks it to, or says what it keeps.
  Until the rise, any member or leader may run the earlier release, which cannot read a new message, and which offers and takes a base unasked. No change to this release can stop those.
  A leader of this release could read back all of the archive before each offer, or make none. That would protect only the shards that it leads, and keep every emptied member out for hours during an upgrade. It was not built.
- **What the tests uncovered.** A reader kept a window of a damaged object, and so failed once more after the object was mended. It now fetches again (`PageReader`).
