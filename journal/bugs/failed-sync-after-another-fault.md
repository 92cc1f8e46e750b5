# A sync that failed after another fault let the node restart itself

- **Found by.** A model tester of blocks, by reading. It was not shown on real processes.
- **How it showed.** In a unit test. A damaged index makes a node close its store and open it again. If the sync at that close failed, the node still restarted, and would have taken the disk's cache for what is durable.
- **Cause.** `DiskState` kept only the first cause, and that one allows a restart.
- **Fix.** A failed write replaces a cause that reopening mends. The supervisor already asks after the close.
- **Test.** `DiskTroubleTest.aSyncThatFailsAfterAnotherFaultForbidsTheReopening`.
