# L17: an HTTP append that was sent once was called a duplicate

- **Found by.** A model tester, whose part was suspicions from a review of the code.
- **How it showed.** While a leader was killed, a few appends that were each sent once to a follower got 200, `duplicate: true` and
  `written: 0`. A caller that acts only on 201 missed them.
- **Cause.** The node forwards through a client that retries, and passed on the retry's result as it was.
- **Fix.** If the node made the first event's id, no earlier request can have stored any of the append, so the answer is 201. Otherwise the
  append is sent strictly (`HawserClient.sendStrictly`, `Forwarder`): a duplicate that follows an attempt which may have run is 504. The
  Java client is unchanged, and its manual says that `duplicate()` can be its own retry.
- **Test.** `OutcomeTest.aStrictAppendIsADuplicateOnlyIfNoAttemptOfItsOwnMayHaveWritten`,
  `ForwarderTest.aStrictAppendIsNotCalledADuplicateOfItsOwnFirstAttempt` and
  `ConnectionTest.onlyAnAppendWhoseCallerChoseItsIdsCanBeADuplicate`.
- **Cost.** When a leader changes, some appends with ids of their own get 504, and a new connection, where they got 200.
