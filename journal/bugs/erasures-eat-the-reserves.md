# Erasures used up the reserves of full disks

- **Found by.** A model tester, whose part was the core.
- **How it showed.** After some hundreds of erasures on full disks, no order committed.
- **Cause.** Only appends asked for room.
- **Fix.** Erasures ask `FullDisks` too, and expiry waits for room. Holds and deletions go on, since the directory bounds them.
- **Tests.** `RemovalOrdersTest.fullDisksTakeNeitherErasuresNorExpiries`.
- **Cost.** Nothing is erased or expires while the disks are full.
