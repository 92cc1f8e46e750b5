# A saved batch was fenced, for a shard that its save had taken over

- **Found by.** A model tester, who tried to break [the fix of tickets' verdicts](verdict-on-a-ticket-changes.md).
- **How it showed.** A ticket saved its batch and took over a leaver's shard, and the reply was lost. Sent again while that shard was down, it got `fenced: true`, and 8 of 8 events never came again.
- **Cause.** While it watched the other worker, the ticket had passed entries there that are no events of its feed. Once the shard was its own, that looked like an unsaved batch, and a look that failed was taken for "unsaved".
- **Fix.** After a write in its name that it has not heard of, a worker has something unsaved only if it is past an event. If it cannot look, it refuses.
- **Test.** `TicketTest.aSavedBatchIsNotFencedForAShardThatWasTakenOver`.
- **Cost.** Such a ticket gets 503 until the shard answers.
- **Since then.** [A save names its batch](../groups.md#was-my-batch-saved), which replaced the search for events.
