# L3: a rebalance took members away and seated none

**Found by** model testers of the operator's commands and of follow-ups.

**Showed as** exit 0 from `shards rebalance`, `node restore` or a local `node add`, with five copies cut to two, or three to one. It took new zones whose nodes were down.

**Cause.** `Planner.mend` dropped every member over the zone limit, and then filled what seats it could. The limit counted nodes that were down, and the seating did not.
It dropped an absent member in the same way.

**Fix.**
- `mend` gives up only as many members as it seats.
- `Planner.move` had the same mistake: a shard could trade its set for a smaller one. It no longer does.
- The directory refuses an order with a `Premise` (see [L4](l4-remove-beside-drain.md)) that leaves a shard fewer members than it has active ones.
- `status` advises a rebalance only if the planner can mend something.

**Rejected.** Refusing every `Place` that shrinks a shard. The simulator and the tests choose sizes that way, and only commands send a premise.

**Tests.** `UnevenZonesTest.newZonesThatAreDownCostNoShardAMember`; its property, over random zones, sizes, down and absent nodes; and `RacingOrdersTest.aJudgedOrderTakesSeatsOnlyFromNodesThatLeave`.

**Cost.** The planner's part needs no level. The directory's check needs level 3.
