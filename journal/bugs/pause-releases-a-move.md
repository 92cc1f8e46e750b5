# A pause let a move take the last copies of a damaged volume

- **Found by.** A model tester, whose part was the archive, restore and upgrade.
- **How it showed.** One byte of a volume was damaged, and a move to another replica set rightly waited. One old member was paused for 3 s. The move ended, all three copies were deleted, and an acknowledged event was gone.
- **Cause.** [The fix for L7](l7-damage-is-trimmed.md) let a shard that was short of copies skip every leaver's look. Any member that was not healthy for one tick made it so.
- **The same mistake elsewhere.** A leader that had trimmed nothing asked nobody, though the leader before it had given the new members its base.
- **Fix.** Each leaver is judged by itself (`Leavers`). One that is away is waited for, unless it is removed, has been away for `repair-grace`, or keeps nothing that others do not answer for.
  A leader with no base asks the next members whether they have one.
- **Rejected.** Passing over any member that is away: two such moves leave one copy of three, and a third none. Waiting for the directory to call it absent, which it never does of a draining node.
- **Tests.** `LastCopiesTest`: `norDoesAMoveWhileAMemberIsPaused`, `norDoMovesOfMembersThatAreAwayInTurn` and `norDoesALeaderThatHasTrimmedNothing`; planted as `away-member-releases-a-move`. Four more show moves that must still end.
- **Cost.** A move that gives up most of a trimmed shard's copies now waits for the store even while a member is down, and for a member that is down for up to `repair-grace`. A removal or a repair of one node waits for nothing.
  Below level 3 the leader with no base still asks nobody.

## The same loss by `node remove`

The tester then retired three running nodes in turn. Two drains waited and timed out, and each removal exited with 0, the last with the only copy. Without `--force` the command now refuses a node that answers,
and whose drain of an archived shard has not ended (`ArchiveProceduresTest.aRunningNodeIsNotRemovedBeforeItsDrainEnds`). A node that was never drained is removed at once as before, since it may be in a thief's hands.

Members that were [emptied or removed in turn](emptied-in-turn.md), and [a drain that was undone](drain-undone-and-redone.md), lost the same.
