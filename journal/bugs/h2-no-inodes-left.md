# H2: with no inodes left, small orders stopped

**Found by** a model tester of disks and stress (`disks/no-inodes-left`).

**Showed as** a directory that took no order while two of three disks had bytes to spare and no inodes.

**Cause.** A new segment needs a file. The reserve was only ever shortened, which frees none. And with bytes to spare, each check took the disk for well, failed to write the reserve again, and so stopped the log's writer.

**Fix.** An empty reserve is deleted. A disk counts as full until its reserves are whole again.

**Test.** `DiskTroubleTest.aDiskThatCanMakeNoFileIsFullAndStillTakesSmallRecords`.

**Left.** That is one segment's worth of small records, and another program can take the inode first, as it can take bytes.
