# L22: a resent ticket was told that its saved batch was not saved

- **Found by.** A model tester, whose part was to check a record of requests against the promises.
- **How it showed.** A ticket saved its batch and the reply was lost. Another worker took over. The resent ticket got `fenced: true`, and no
  worker got the batch again, so one that rolls back lost it.
- **Cause.** `Worker.adopt` took the ticket's word that it had something unsaved.
- **Fix.** The worker finds the last version of the position whose roster had it, by bisection (`Positions.lastWith`), and is fenced only if
  one of its events lies between that cursor and its own.
- **Tried.** Comparing with the position as it is now was rejected: once others have handled the batch again, a late save would pass for a
  saved one.
- **Test.** `TicketTest.aResentTicketIsFencedOnlyIfItWasNeverSaved`.
- **Cost.** About one read of the position for each doubling of the saves since, when a worker comes back to find itself replaced. Those
  reads may need the archive. A ticket from a worker's very first request to an earlier release cannot be looked up, and is fenced as
  before.
- **Since then.** [A save names its batch](../groups.md#was-my-batch-saved), which replaced the search for events.
