# The first `--accept-loss` passed over some replicas

- **Found by.** A model tester's lead. A model then reproduced it on three processes with 64 shards.
- **How it showed.** After [the bundles were taken back](accept-loss-behind-the-bundles.md), the command exited with 0, having accepted the loss for 22 and 21 of each node's 65 replicas.
  22 shards stayed down, and `status` asked for the same command again.
- **Cause.** A node passes over each shard that has a leader, so that no empty replica counts where nothing is lost. A replica that has just learned of a term takes its winner for the leader until the
  failure timeout. The command restarts those nodes itself, and vouched within that time.
- **Fix.** The command looks again, and repeats the vouch while a shard still waits for it (`Salvage.repeat`), for up to 15 s.
- **Not chosen.** A narrower test for a leader in the node: it is what keeps a mistaken vouch from losing events.
- **Test.** `cli`'s `LostMajorityTest.aLossIsAcceptedAgainForReplicasThatWerePassedOver`, in which each node is made to pass over the first vouch.
- **Cost.** One more look at the cluster.
