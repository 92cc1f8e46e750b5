# A full disk spent its last reserve before it freed anything

- **Found by.** A model developer, when [the fix of D4](d4-old-reading-lets-damage-be-trimmed.md) made `FullDisksTest.aMajorityThatCanWriteNothingBeforeItIsArchivedEmptiesByItself` fail on its third seed.
- **How it showed.** Every member filled before anything was archived. One then trimmed all of its log, and stayed full. It was seen only in the simulator, whose reserves are 16 KiB.
- **Cause.** A compaction waits until the log is durable, and then writes its file. The log had taken all the free room by then, so a file of 128 bytes did not fit. The job began again with another slice of the reserve,
  and waited for the next base, which took that slice.
- **Fix.** A compaction claims the room for its file before it waits. No write of the log takes that room, and the job waits until the reserves have given it. A job that keeps much begins to wait only if the log's backlog fits too, so that a cheaper one goes first.
  The rest between bases, which hid the bug, is gone.
- **Test.** `TrimTest.basesThatKeepComingLeaveCompactionItsRoom`; planted as `log-takes-a-compactions-room`.
- **Cost.** None with room to spare. On a full disk, a compaction can hold up to a few megabytes that votes could have used, until it ends.

| Tried, with all three members full | Seeds that failed |
|---|---|
| Nothing | 3 of 150, and later 2 of 60 |
| A rest of 5 s after each base that is written from the reserve | 6 of 150 |
| A rest of 10 s from the third such base | 2 of 150 |
| Compaction writes its file before it lets the log flush | 69 of 300 |
| The claim alone: the first segment, which also holds the directory, claimed so much that the log could not flush | 16 of 80 |
| **The claim, and cheap jobs first** | 0 of 230, and 0 of 150 with two members full |
