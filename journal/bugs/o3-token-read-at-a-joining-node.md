# O3: token reads failed at a node that was being given a shard

- **Found by.** A model tester, whose part was consensus and membership.
- **How it showed.** During a rebalance with no fault, HTTPS token reads at the new node got 503, and some replies advised `--accept-loss`.
- **Cause.** A learner refused as a member does, with `unavailable`, and a node forwards no token read after that.
- **Fix.** A replica that has not recovered, and has no vote yet, says `misrouted` like any node without the shard. Its diagnosis is that it is copying.
- **Test.** `SlowMembersTest.aNodeThatIsStillCopyingAShardSendsItsReadersOn`.
- **Cost.** None.
