# J35: the lag gauge only samples

- **Found by.** A model's reading of the journal.
- **How it shows.** A position falls behind, and neither the gauge nor the alert says so.
- **Cause.** A node looked at the first 1,000 of a tenant's positions on a shard, and it compares a position only with its own replicas.
- **Fix of the first.** Each survey takes the next 1,000, and the one that was furthest behind, so the gauge comes to each and does not flap.
- **Test.** `PositionLagsTest.oneThatComesAfterAThousandOthers`.
- **Fix of the second.** The position's leader asks a member of each shard that none of its own members holds (`DistantLags`). It calls at that node's client port in its own name, as for an attestation,
  since the two may have no link. The question has only the tenant and places, and the answer only times. It is answered only for a node that holds one of the tenant's shards. An earlier release does not know the call, and counts as silent.
- **Test.** `PositionLagsTest.oneWhoseEventWaitsOnAShardOfOtherNodes`.
- **Cost.** Up to one call to each such node for each tenant and survey. A node can learn when a tenant of its own appended to other shards, and when any shard took an event.
- **Open: a feed of one stream, or with a prefix or times, on such shards** (`PositionLagsTest.butNotOneOfAStreamThere`). To ask would let a node's key probe the names in shards that it does not hold.
- **Rejected for those.** Sending the committed save with its proof, and letting the other shard report the lag in its own gauge. A leader can commit any save to its own shard, so the proof shows nothing, and the gauge needs no key.
  A fix needs the saver's own signature on each save, which HTTPS callers cannot give.
