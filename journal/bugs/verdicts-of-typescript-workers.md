# A TypeScript worker heard wrong verdicts

A worker may undo a fenced batch, so a wrong verdict either loses events or applies them twice. Both showed on a real cluster, in three runs of three.

- **A saved batch was called fenced.** A worker with a type filter had passed events of other types, and was then paused and replaced. The node rightly
  fenced that empty batch. The client hides empty batches from the handler, but passed the verdict on. It now reports a verdict only for a batch that the handler saw.
- **A fenced batch passed for saved.** `leave` answered 200 with an empty object whatever had become of the ticket's batch, so a worker that was stopped
  after a takeover heard nothing. The reply now has `fenced`.

Two special cases of leaving would have made that verdict wrong, and are gone. A worker outside the roster did not look for its own earlier save, so a repeated
`leave` would have called a saved batch fenced. And a worker whose shards a late try had handed on saved the rest of its batch, and named it as saved.

The tests are `TicketTest.leavingSavesAllOfABatchOrNoneAndSaysSoEachTime` and `aReplacedWorkerThatLeavesHearsWhetherItsBatchWasSaved`, and one each in
`calls.test.js` and `outcomes.test.js`. All four fail without the fix.
