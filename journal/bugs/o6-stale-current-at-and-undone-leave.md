# O6: `currentAt()` went stale, and an abandoned request undid `leave`

- **Found by.** A model tester, whose part was clients, feeds and groups.
- **How it showed.** A follower that kept up, at 1.4 s a batch, had a `currentAt()` of 69 s ago. An HTTP worker closed its waiting request
  and left, and 2 s later the group had a ghost in its place.
- **Cause.** A try at a proof that found a backlog put the next off for 5 s, when it found one again. A worker's step ran on after its
  caller had gone, and rejoined.
- **Fix.** The next try comes as soon as that backlog is fetched. A step sends no request once its connection has closed.
- **Test.** `FeedOutageTest.aProofThatFindsABacklogIsTriedAgainAsSoonAsThatIsFetched` and
  `LongCallsTest.aWaitThatItsCallerHasGivenUpDoesNotUndoTheirLeaving`.
- **Cost.** None.
