# X2 and G7: pages that were read ahead outlived a revocation or an erasure

- **Found by.** Two model testers, whose parts were keys and guards, and the newer calls.
- **How it showed.** After `credential revoke` had returned, a cut-off node went on giving that key the feed of all tenants. And a reader that repeated one page of an erased
  stream's feed got it for as long as it asked.
- **Cause.** A kept page was served with no question to its shard. The key was checked only as a side effect of looking up the feed's shards. For all tenants that is a request for
  routes, which a node passes on without the key. Each use renewed the page.
- **Fix.** A node asks the shard for nothing, with the caller's key, before it gives a kept page (`ReadAhead.forCallers`), as it already did for pages of a stream.
  No page is used more than 5 s after it came, in the Java client too. An event stream checks its key for a tenant of the events that it is about to send.
- **The same mistake elsewhere.** Groups over HTTPS share the cache, and the fix.
- **What a second tester broke.** A model tester of the clients showed, on the code before this fix, that a stream's kept page was confirmed only by the head. So it outlived an expiry, and after a
  recovery it gave lost events as fresh, with a new token. The first fix had copied that mistake: it confirmed the reader's place, and not the page's. A feed's page is now confirmed by the hash
  of its last entry, and a stream's by reading its first and last events again (`StreamPagesTest.nothingIsServedThatARecoveryHasLost` and `orThatHasExpired`;
  `ReadAheadTest.aCallerGetsNoGuessWhoseEndARecoveryHasLost`). The Java client's own pages are not confirmed. They last 5 s, and a cursor past a loss is then refused.
- **Tests.** `LongCallsTest.aPageThatWasReadAheadIsNotGivenToARevokedKey` and `norDoesTheStreamOfAllTenants`; `ReadAheadTest.aPageThatIsAskedForAgainAndAgainIsFetchedAgain`.
- **Cost.** One more small request for each kept page over HTTPS, which is a round trip if the node does not hold the shard. It was not timed.
