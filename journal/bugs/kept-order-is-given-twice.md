# Below level 5, a put-back gave a kept order twice

- **Found by.** A model tester, whose part was the fixes to the operator's tools.
- **How it showed.** A put-back that kept one tenant's deletion exited with 1, "has been deleted", before it had recovered any shard.
- **Cause.** The fix of late orders gives each order about a tenant's rules an id from that tenant's series. The nodes had already applied the kept order under its own id.
- **Fix.** An undated order keeps its id.
- **Test.** `LateCommandsTest`, at level 4.
- **The same mistake elsewhere.** A restore compared two eras' orders by id alone, so it missed an old cluster that had gone on with such an order. It now compares what they say too
  (`LaterErasTest.anotherOrderUnderAKnownIdShowsThatTheOldClusterWentOn`).
