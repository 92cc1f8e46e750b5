# A worker brought back a position that was reset and then deleted

- **Found by.** A model tester, whose part was the clients, as a lead. Another model showed it on real processes.
- **How it showed.** After a reset, a deletion beside an HTTP worker's next step was undone 81 times of 150. The worker went on, from the start of the feed.
- **Cause.** A worker tells a deletion from a new name by having seen a group there. A reset empties the roster, and the worker forgot its group until its next write succeeded.
- **Fix.** It remembers the last group that it saw.
- **Test.** `WorkerTest.aDeletionStopsAWorkerThatHasYetToRejoinAfterAReset`.
- **Cost.** None.
