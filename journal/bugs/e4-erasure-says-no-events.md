# E4: an erasure said that the stream had no events, and removed one

- **Found by.** A model tester, whose part was erasure.
- **How it showed.** A stream's first append raced its erasure.
- **Cause.** The version was read before the round of approvals.
- **Fix.** If there was none then, the leader looks for version 1 once the erasure has committed.
- **Tests.** `RemovalOrdersTest.anErasureCountsTheEventsThatCameWhileItWasApproved`.
- **Cost.** One lookup for each erasure of an empty stream.
