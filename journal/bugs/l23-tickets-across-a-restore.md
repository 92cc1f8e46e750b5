# L23: a ticket from before a restore spoilt a position, or stalled in silence

- **Found by.** A model tester, whose part was suspicions from a review of the code.
- **How it showed.** A ticket for a lost batch got 410, and had written its lost cursor over a position whose loss was accepted. With
  nothing unsaved it got 410 for ever. A spare worker got 200 and no events for ever.
- **Cause.** A worker saved before any shard had seen its cursor. A look that failed was no verdict. Accepting the loss kept the roster if
  the position itself was sound.
- **Fix.** Before a save, each place that moves is shown to its shard (`Opening.confirms`). A refusal ends the call with nothing written. If
  a shard does not answer, the worker is fenced and goes back to the saved place. A look's lasting refusal is thrown. Accepting a loss
  clears the roster, so every ticket goes on from the position; `read --group --accept-loss` does that only if the position is lost.
- **Tried.** An era in the ticket was rejected: nodes of the last release refuse a ticket with a new field, a Java worker has no ticket, and
  it would miss a copy that is put back. Refusing to save until every shard answers would stop a lone worker's healthy shards.
- **Test.** `TicketTest.aTicketWhosePlaceIsLostWritesNothingAndGoesOnOnceTheLossIsAccepted`, `aSpareWorkerIsToldThatItsPlaceIsLost` and
  `aBatchOfAShardThatNoLongerAnswersIsNotSavedAndComesAgain`.
- **Cost.** One more round of requests before each save, which over HTTP is each batch. When a shard goes down, its worker handles up to one
  batch or one second of events again.
- **A bug in the fix.** A model tester, whose part was these fixes, found that `leave` then got 200 though a shard was down and nothing was saved.
  It now gets 503, and Java's `close` throws. A ticket does not say which shards its batch came from, so one that was passed only over a neighbour's
  entries counts too.
