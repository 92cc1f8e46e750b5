# A batch that was fenced was saved afterwards

- **Found by.** A model tester, whose part was the clients and connectors.
- **How it showed.** A worker's ticket had gone to a paused node. Sent again elsewhere, it got `fenced: true`, since a shard did not answer. The paused node then woke and saved the batch,
  so a worker that rolls back lost 11 of 14 events. `b6150dae` never fenced for that cause.
- **Cause.** The fencing write kept the worker's id. That stopped a write already under way, and not a try that had yet to read the position.
- **Fix.** A worker that is fenced while it is in the roster writes itself under a new id, with the same shards.
- **Test.** `TicketTest.aLateTrySavesNothingOfABatchThatWasFenced`.
- **Cost.** The late try joins as a worker that nobody runs, and any shards that it is given wait for the patience.
