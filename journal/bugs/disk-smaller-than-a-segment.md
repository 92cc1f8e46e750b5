# A disk that was smaller than a segment stayed full

- **Found by.** A model tester's suspicion. Three real nodes with 1 GiB of `memory`, disks of 150 MiB and a sound archive then showed it.
- **How it showed.** Writes stopped after 187 appends of 500 KB, and had not resumed 80 s later.
- **Cause.** The segment that is being written is never compacted, and its 128 MiB came from `memory` alone.
- **Fix.** A new segment takes at most a quarter of the free space, but at least 16 MiB.
- **Test.** `TrimTest.aDiskThatIsSmallerThanASegmentDoesNotFill`.
- **Cost.** One look at the free space for each segment, and smaller files on a disk with under 512 MiB free.
- **Left.** A disk must still hold three reserves and two small segments. In a model tester's runs one of 90 MiB stayed full, since it can never have twice the reserve free, and one of 140 MiB recovered. If another program fills it, the open segment is not given back.
