# E8: `status`, the lag gauges and a failed sync said that all was well

Model testers found these, whose parts were time and the stored blocks. Each test was seen to fail without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `status` was healthy while a shard's members were cut off from the directory, so that nothing expired there. | Nodes reported only their shard peers. | A node says that it has had no way to the directory's leader for 10 s. That is a finding while the directory serves. | `ClusterDiagnosisTest.nodesThatAreCutOffFromADirectoryThatServesAreNamed` |
| One event from a leader with a fast clock held both lag gauges at zero. | Both took the event's own time for its age. | The age is at least as long as this node has seen it wait. | `FailingStoreTest.anEventThatAFastClockDatedHidesNoLag`, `ConsumersTest.anEventThatIsDatedInTheFutureHidesNoLag` |
| A failed sync of a `heads-*` file was tried again. | `LogTrims.keep` did not tell the store. | It fails the store, and the node exits with 4. | `DiskTroubleTest.norIsThatOfKeptHeads` |

- **What is left.** After a restart or a change of leader, the age of an event that is dated in the future counts from zero again. No metric shows a node that is cut off from the directory.
- **Wrong guess.** A test on nodes in one process passed without the fix, since their engines ignore the clock that a test gives them.
- **Cost.** None was measured.
