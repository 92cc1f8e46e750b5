# H8: one odd reply, or an order beside a trim, restarted nodes

- **Found by.** Two model testers, whose parts were the stores and a review of the code.
- **How it showed.** A 401 with an empty `WWW-Authenticate`, or a control character in a 502's DOCTYPE, stopped every node in a loop. An order during a trim restarted one.
- **Cause.** The JDK's parsers throw unchecked exceptions at those replies. `StoredDeltas` let other threads find a delta before the store had it. The runner of trims threw any
  unexpected exception again on the loop, though the runner of volumes contained them. There were five runners, each with its own rules.
- **Fix.** Any exception from a store is an outage (`GuardedStore`). A delta is stored first. One runner, `Lane`, does all of a node's work on the archive, and an exception ends only its job.
- **Tests.** `S3RepliesTest.aReplyThatUpsetsTheJdksParsersIsAFailureOfTheStore`, `GuardedStoreTest.anyExceptionIsAnOutage`, `StoredDeltasTest`, and torture's `odd-store`.
- **Cost.** None.
