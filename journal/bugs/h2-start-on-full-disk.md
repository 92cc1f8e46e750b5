# H2: a node could not start on a full disk

**Found by** a model tester of disks and stress (`disks/start-on-full-disk`).

**Showed as** exit 1, "No space left on device", at every start, if the bundle was on the full disk.

**Cause.** A stopping node emptied its pid file, which gave the block away. The next start had to get one before it could open the store and its reserves.

**Fix.** The file is written in place, and keeps a blank line. It is padded before it is cut: cut to one byte first, as in the first draft, it would have named process 1 for a moment.

**Test.** `PidFileTest`.

**Left.** A node that an earlier release stopped has an empty file, and needs one free block for its first start. So does a file system that copies on write.
