# Disks filled while their trims were behind

- **Found by.** The model that [paced appends to the archive](n5-archiving-falls-behind.md), as a limit of that fix. The simulator then showed it.
- **How it showed.** With a store that is slow to give older volumes, archiving kept up and trims did not. Two of three disks filled, and appends stopped. No caller had been slowed.
- **Cause.** Only a leader's own archiving paced it. But a node archives what it leads, and reads back all that it holds, which is five times as much.
- **Fix.** From level 5 a member whose log has passed 75% of its room tells its leaders what is left (`DiskRoom`). A leader takes a sixtieth of its majority's room a second.
  That also covers a store which is too slow to give a volume in 20 s.
- **Not chosen.** Pacing for one member: a single slow path to the store would then hold back every shard on that node. It fills, as before. Pacing by `local-retention`: that refuses calls while disks have room.
  Having a member withhold its seals, which needs no message: the archive would then fall behind too.
- **Tests.** `ArchivePaceTest.membersWhoseTrimsFallBehindSlowTheirLeaderBeforeTheirDisksFill`, planted as `appends-outrun-the-trims`; and `oneThatTheMajorityCanDoWithoutSlowsNothing`.
- **Cost.** Appends slow down in the last minute or so before a majority's disks would fill. That holds for all the shards of their leader. In a hang it holds until a call has failed.
