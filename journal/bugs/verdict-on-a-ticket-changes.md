# A ticket that was sent again got another verdict

- **Found by.** A model tester, who tried to break [the fix for late tries](not-fenced-though-not-saved.md), which caused the first case.
- **How it showed.** A late try had handed on half of a batch's shards. While one of those was down the ticket saved the other half. Sent again later, it was fenced, and a worker that rolls back lost 8 of 14 events.
  And a ticket that was fenced for handed shards alone was, when sent again, told that it was saved.
- **Cause.** A look that failed was taken for "nothing was handed on". And a worker that was out of the roster looked only at the shards that it had last owned.
- **Fix.** A look that fails refuses the call, which writes nothing. A ticket that is out of the roster looks at the others' shards too.
- **Test.** `TicketTest.aTicketWhoseShardWasHandedOnGetsOneVerdictHoweverOftenItIsSent`.
- **Cost.** After a lost reply, a ticket can be refused until another worker's shard answers again.
- **Since then.** [A save names its batch](../groups.md#was-my-batch-saved), which replaced the search for events.
