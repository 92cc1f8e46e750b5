# A disk that was smaller than a segment stayed full

- **Found by.** A model tester's suspicion. Three real nodes with 1 GiB of `memory`, disks of 150 MiB and a sound archive then showed it.
- **How it showed.** Writes stopped after 187 appends of 500 KB, and had not resumed 80 s later.
- **Cause.** The segment that is being written is never compacted, and its 128 MiB came from `memory` alone.
- **Fix.** A new segment takes at most a quarter of the free space, but at least 16 MiB.
- **Test.** `TrimTest.aDiskThatIsSmallerThanASegmentDoesNotFill`.
- **Cost.** One look at the free space for each segment, and smaller files on a disk with under 512 MiB free.
- **Left.** If another program fills the disk, the open segment is not given back.

## A disk that was smaller than three reserves

- **Found by.** A model tester, on one real node with a disk of 90 MiB that another file had filled for a while.
- **How it showed.** With 58 MiB free again, appends still got `disk_full`. A disk of 140 MiB recovered.
- **Cause.** The reserve of 32 MiB also came from `memory` alone. Its files take that much, and a full disk needs twice as much free.
- **Fix.** On a disk of under 256 MiB the store takes all its sizes from half of the disk's, so they keep the proportions of a node with less memory. Reserve files that are now too large shrink.
  A new data folder is refused on a disk of under 48 MiB. One that is in use still opens there, and is not promised to recover.
- **Test.** `TrimTest.aSmallDiskThatHasFilledTakesWritesAgain` and `FileDiskTest.onlyANewFolderIsRefusedATinyDisk`. The real node recovered at six sizes from 24 to 90 MiB.
  Five nodes on 64 MiB each kept every promise over 3,936 appends, with disks that were filled, emptied and damaged.
- **Cost.** Such a node has a smaller buffer and smaller reserves. The disk's size is read only at a start.
