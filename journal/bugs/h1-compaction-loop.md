# H1: one segment was compacted for ever

**Found by** a model tester of disks and stress (`disks/compaction-loop`).

**Showed as** full disks with no fault. With an archive and 40,000 tenants, a node outside the directory wrote its first segment again 20 to 40 times a second, and freed no other.

**Cause.** When much is left of a compacted segment, `GarbageEstimator.watch` gives one of its samples to a replica that has entries there, so that the segment is looked at again
once those are trimmed. It gave the *first* sample. A replica whose log begins inside the segment is above that sample, which was therefore dead at once.

**Fix.** The *last* sample goes to a replica that has kept an entry at or below it. It can then die only by a further trim, so every pass frees something.
Entries above the last sample, at most a 32nd of a segment, get no watch.

**Wrong guess.** Comparing the sample with where the replica's log begins at the end of the job would have left large remains unwatched, if a trim came during the job.

**Test.** `TrimTest.largeRemainsWithAQuietShardsEndAreNotWrittenAgainAndAgain`. Its first two versions passed without the fix: in one the remains were too small to be watched, and in the other a tick
before each step kept the writer at its chores, so that nothing was ever written.

**Cost.** None. A snapshot with an old watch costs one more pass.
