# J35: the lag gauge only samples

- **Found by.** A model's reading of the journal.
- **How it shows.** A position falls behind, and neither the gauge nor the alert says so.
- **Cause.** A node looked at the first 1,000 of a tenant's positions on a shard, and it compares a position only with its own replicas.
- **Fix of the first.** Each survey takes the next 1,000, and the one that was furthest behind, so the gauge comes to each and does not flap.
- **Test.** `PositionLagsTest.oneThatComesAfterAThousandOthers`.
- **Fix of the second.** The position's leader asks a member of each shard that it lacks (`DistantLags`). It calls at that node's client port in its own name, as for an attestation,
  since the two may have no link. The question has only the tenant and places, and the answer only times. It is answered only for a node that holds one of the tenant's shards. An earlier release does not know the call, and counts as silent.
- **Test.** `PositionLagsTest.oneWhoseEventWaitsOnAShardOfOtherNodes`.
- **Cost.** Up to one call to each such node for each tenant and survey. A node can learn when a tenant of its own appended to other shards, and when any shard took an event.
- **A feed of one stream, or with a prefix or times.** To ask with those would let a node's key [probe other shards](x1-lag-gauge-tells-stream-names.md). So the leader asks without them. If the position has passed every event there, it has no lag.
  Otherwise the oldest one gives an upper bound. That has its own gauge, alert and note, and never enters the lag that is sure (`PositionLagsTest.oneOfAStreamThereMayBeBehindUntilItHasPassedTheEvent`, which replaces the expected failure).
- **Cost of that.** With more nodes than replicas, most such positions of a tenant with several shards have only the bound, where some had a true figure. The bound also grows for a live reader, until its filter has left out a long stretch.
- **Another miss, found by reading.** For a tenant of one shard only the leader looked, and it asked about no shard that a follower held. Now only leaders look, and ask about all that they lack (`oneOfAllTenantsWhoseEventWaitsOnAShardThatOnlyAFollowerHolds`).
- **What went wrong.** A survey rested a hundred times as long as it had taken, its calls' waits included, so on real nodes the gauge was stale for longer. It now counts only its CPU.
- **What a tester broke.** Beside 2,400 positions that were up to date, a stuck one did not show in five minutes. Each search read all the saves after its cursor, which used up the survey's share.
  Searches of one feed now pass what another has found clear (`positionsThatAreUpToDateDoNotEachReadAllTheLaterSaves`). Those with different filters still share nothing.
- **Rejected for those.** Sending the committed save with its proof, and letting the other shard report the lag in its own gauge. A leader can commit any save to its own shard, so the proof shows nothing, and the gauge needs no key.
  A fix needs the saver's own signature on each save, which HTTPS callers cannot give.
