# A node that outlived a restore led the old machines

- **Found by.** A model tester of the operator's tools.
- **How it showed.** One old node ran on through a restore. When the other two booted, the old cluster acknowledged a version again, and forked the archive.
- **Cause.** Only restarted replicas asked the store, and they voted for the survivor. Its own search, as leader, took the later era for a failure of the store.
- **Fix.** A replica that has been without a majority looks for a later era before it stands (`LaterEras`). A node that finds one, in any search, starts its replicas again, so they wait as restarted ones do.
- **Test.** `OtherPlacesTest.aNodeThatOutlivedARestoreLeadsNoOldMachines`.
- **Cost.** An election after a lost majority makes two listings first. If the store is silent, it is 2 s late.
- **Limit.** A survivor that cannot reach the store goes on, since it has lost nothing that it knows of.
