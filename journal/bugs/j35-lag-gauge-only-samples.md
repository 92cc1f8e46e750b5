# J35: the lag gauge only samples

- **Found by.** A model's reading of the journal.
- **How it shows.** A position falls behind, and neither the gauge nor the alert says so.
- **Cause.** A node looked at the first 1,000 of a tenant's positions on a shard, and it compares a position only with its own replicas.
- **Fix of the first.** Each survey takes the next 1,000, and the one that was furthest behind, so the gauge comes to each and does not flap.
- **Test.** `PositionLagsTest.oneThatComesAfterAThousandOthers`.
- **Open: shards that share no node with the position's** (`PositionLagsTest.oneWhoseEventWaitsOnAShardOfOtherNodes`). No fix has been tried. The position's leader may not ask those shards, since a node's key
  could then probe their names and times. It could instead send each of them the committed save with its proof, and get no answer: that shard's leader then reports the lag in its own gauge.
  The proof is what keeps a member from inventing filters and watching the gauge, as in [X1](x1-lag-gauge-tells-stream-names.md). It needs a new peer message.
