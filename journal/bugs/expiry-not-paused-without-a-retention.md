# A repeated retention expired events whose hold was not yet repeated

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After a put-back, `retention set` and `hold add` were repeated in that order, and the events went in between.
- **Cause.** Expiry was paused only if the kept directory had a retention.
- **Fix.** At level 5 every recovery and restore pauses it. The alarm waits for a retention, and `retention set` says that it is paused.
- **Tests.** `RemovalOrdersTest.aRecoveryOfTheDirectoryPausesExpiryUntilItIsResumed`.
- **Cost.** A first retention long after a recovery needs `retention resume`.
