# A full disk can spend its last reserve before it frees anything (open)

- **Found by.** A model developer, when [the fix of D4](d4-old-reading-lets-damage-be-trimmed.md) made `FullDisksTest.aMajorityThatCanWriteNothingBeforeItIsArchivedEmptiesByItself` fail on its third seed.
- **How it shows.** Every member fills before anything is archived. One then trims all of its log, and stays full. With `-Dplays=150`, `66bfdd3c`'s engine failed on seeds 32 and 39. It has been seen only in the simulator, whose reserves are 16 KiB.
- **Cause.** Its first segments also hold the directory, so its first bases free nothing. Compaction gets room a slice at a time, and each of its attempts lets the log's backlog take that slice.

| Tried | Seeds that failed |
|---|---|
| Only the fix of D4 | 3 of 150 |
| A rest of 5 s after each base that is written from the reserve | 6 of 150 |
| A rest of 10 s from the third such base, which was kept | 2 of 150 |
| Compaction writes its file before it lets the log flush, with or without that rest | 69 of 300 |

The rest makes the third seed pass, but it is no fix. Not tried: one reserve for the log's bases, and another for compaction. There is no expected failure, since the seeds change with any change of timing.
