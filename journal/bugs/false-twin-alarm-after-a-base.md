# A node that rejoined a shard from a base raised the alarm of a twin

- **Found by.** A model's reading. The simulator then showed it.
- **Cause.** A replica that is a member and has lost its seat took it that another process had it. A base can skip the steps in which the node left the shard and was put back as a learner, with no seat.
- **Fix.** The alarm needs another incarnation in the seat.
- **Test.** `RemovalFaultsTest.aNodeThatRejoinsFromABaseDoesNotTakeItsLostSeatForATwins`.
- **Cost.** None.
