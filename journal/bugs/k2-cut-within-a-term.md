# K2: a lying leader could cut a log that ends in a retired key

- **Found by.** A model's review of the fix for forged tails.
- **How it showed.** Only by reading, and then in two scripts. A follower had acked an entry that committed, and its sealer's key was retired before the follower
  heard of the commit. The leader sent another entry for that place under the old key. The follower gave up the true one, and went on counting.
- **Cause.** Two entries for one place in one term prove that one is forged, but not which. `Follower.isForged` took the leader's word.
- **Not real.** The row says "even if no entry differs". `Follower.withoutHeld` has removed every entry that the log holds by then, so the first always differs.
- **Fix.** Entries that the leader was elected on never give way. Any other cut that no later term proves costs the replica its seat, as a damaged tail does. So no majority can be
  formed of replicas that have forgotten an ack.
- **Tests.** `MisledReplicaTest.aReplicaThatGivesUpAnAckedEntryOnItsLeadersWordNoLongerCounts` and `aLeaderCannotReplaceTheEntriesThatItWasElectedOn`.
- **Cost.** A misled replica counts again only once the others have seated it. A lying leader with a retired key can still cut a majority in the moment before it hears of a
  commit, but the shard then stops and says that data is lost. The check is outside the path of blocks.
