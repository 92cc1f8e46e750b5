# The authority's holder got no status in an outage

- **Found by.** A model tester, whose part was the operator's tools. It came with [the fix for cut-off nodes](s7-revoked-key-at-cut-off-node.md).
- **How it showed.** After an interrupted `keys rotate --authority`, or with a second operator's older profile, `status`, `node vouch` and `keys enrol` were refused once a majority was down.
- **Cause.** The command showed only an authority that was itself among the profile's roots. That was the retired one, or none.
- **Fix.** It shows the newest that follows from one of those roots. A secret that was never published does no harm, since the one that certified it is in force. Of two such secrets, a rotation
  now publishes the one saved last, which is the one shown.
- **Test.** `OutOfTouchTest.theAuthoritysHolderIsKnownWithAnOlderProfileAndBesideAnUnpublishedSecret`.
- **Cost.** None.
