# S7: a revoked key was sent 20 MB more

- **Found by.** A model tester, whose part was clients, feeds and groups.
- **How it showed.** A slow reader of server-sent events got 22 MB after `credential revoke` had returned, of which the sockets held 4.
- **Cause.** `EventStream` checked no key, and its follower and the node's read-ahead held many pages.
- **Fix.** A stream sends 48 KiB of whole messages at a time, and has its key checked before each, by the same request that opens a page. So
  a node that is cut off stops too. A message that has begun is finished, as a page is; for the feed of all tenants that is one batch.
- **Test.** `LongCallsTest.aStreamSendsNothingThatWasFetchedAheadOnceItsKeyIsRevoked`.
- **Cost.** One lookup for each piece, which a node with no shard passes on. Its speed was not measured. A lookup that is refused for now
  ends the stream, and the reader reconnects.
