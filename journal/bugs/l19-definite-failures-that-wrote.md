# L19: a definite failure had written

- **Found by.** A model tester, whose part was clients, feeds and groups. Another, who followed suspicions from a review of the code, found
  the third case.
- **How it showed.** `append` with its output on a full disk exited with 1 after it had stored the event. A join over all tenants got 403,
  and had tied the group's name to that feed. A worker with types got 400 from `leave`, and had left.
- **Cause.** A failure to print was an ordinary failure. A worker saved before it first read its feed. And it compared types again after its
  own write, when its id had left the roster.
- **Fix.** A command notes that it has written (`HawserCommand.wrote`), and a failure to print is then exit 3. That covers `append`,
  `import`, positions and orders. A worker that joins first shows its key and the saved cursor to the shards. Types are compared before the
  write, and not at all on leaving. Any other refusal that follows a save in one HTTP request is 504, and the resent ticket then gets the
  refusal itself.
- **Test.** `ReadFeedTest.aCommandThatHasWrittenAndCannotPrintDoesNotSayThatItFailed`,
  `WorkerTest.aWorkerThatMayNotReadTheFeedWritesNothing`, `TicketTest.aTicketIsRefusedWithOtherTypesButLeavesWithoutThem` and
  `LongCallsTest.aStepThatHasSavedEndsInSuccessOrAnUnknownOutcome`.
- **Cost.** A join asks each shard once, and takes 3 s more while one is down.
