# A node that outlived a restore led the old machines

- **Found by.** A model tester of the operator's tools.
- **How it showed.** One old node ran on through a restore. When the other two booted, the old cluster acknowledged a version again, and forked the archive.
- **Cause.** Only restarted replicas asked the store, and they voted for the survivor. Its own search, as leader, took the later era for a failure of the store.
- **Fix.** A replica that has been without a majority looks for a later era before it stands (`LaterEras`). So does a node when it starts. One that finds it, in any search, halts all its replicas until that era is gone from the archive.
- **What a second tester broke.** The first fix only started the replicas again. They then followed a leader that had been paused, which kept its term and never looked.
- **Tests.** `OtherPlacesTest.aNodeThatOutlivedARestoreLeadsNoOldMachines`, and `RestoredClusterTest.oldMachinesFollowNoLeaderThatWasOnlyPaused`; planted as `replaced-cluster-follows-a-paused-leader`. No test needs the look at a start.
- **Cost.** Each start makes one more listing. An election after a lost majority makes two listings first. If the store is silent, it is 2 s late.
- **Limit.** A survivor that cannot reach the store goes on, since it has lost nothing that it knows of. A starting node may follow it for the length of that listing. A cluster that never lost its majority never looks.
