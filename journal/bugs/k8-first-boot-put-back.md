# K8: a restored `first-boot` made a lost disk pass for a new one

- **Found by.** A model's reading of the manual, which warned of it.
- **How it showed.** In a script. Two of three members came back with the marker and empty disks. The third, which had missed the last append, was elected with no `--accept-loss`.
- **Cause.** The marker was the only evidence that an empty disk had lost nothing.
- **Fix.** A shard is founded with everyone's vote. So a founding replica whose first news is of a leader, or of entries, counts as lost. And the node leaves a file, `started`, in its bundle, after which
  a marker that is copied in again means nothing.
- **What cannot be fixed.** If every member of a shard is replaced by its bundle as it was founded, they are exactly a shard that starts late.
- **Tests.** `LostMajorityTest.lostDisksWithTheirFirstBootMarkersDoNotPassForNewOnes`, and `NodeTest.aFirstBootMarkerThatIsCopiedInAgainMeansNothing`.
- **Cost.** One more file in the bundle, which earlier releases ignore.
