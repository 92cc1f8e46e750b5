# A node took a drill's data folder for its own

- **Found by.** A model tester, whose part was the operator's tools, on real nodes whose data folders were outside their bundles.
- **How it showed.** After a real restore onto a drill's machines, a node served the drill's events, and acknowledged an append as version 32 of a stream that had 6.
  A drill's machine that joined production by `node add` served the drill's routes, and commands failed.
- **Cause.** A folder's label has only the cluster and the node, and a drill's nodes get the ids that come next. `Planter` took any log for its own interrupted planting, and a node replayed any directory.
- **Fix.** A seed is planted only where its last directory record is, or where everything is a part of it. The seed is kept otherwise. And no node starts on a directory that has a restore
  whose authority its bundle lacks. Both name the folder. Both look at contents, so folders of earlier builds need no mark.
- **Test.** `RestoreTest.aSeedGoesOnInItsOwnFolderAndIsRefusedInADrills` and `DrillsDisksTest`. Once, on a simulated disk, the power was also cut at each step of a planting, and each went on.
- **Cost.** The operator must empty the folder. The refusal comes after the store has been opened, which may write to it.
- **Left.** By reading, `node add` does not know a drill that has no authority of its own, as those of earlier builds, or one whose first start ended before it had written its directory.
