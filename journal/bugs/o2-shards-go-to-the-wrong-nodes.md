# O2: shards went to a node that was down, or gave one zone a majority

**Found by** model testers of the core and of follow-ups.

## A node that is down

**Showed as** a drain of a zone's last node that timed out, with half of the shards ordered to a spare that was down.

**Cause.** `Planner.vacate` kept the leaving node's zone in its rule, found no successor, and left the choice to the directory, which does not know who is down.

**Fix.** It plans without the leaving node: first among the nodes that are up, then among all. The order lists every choice. `UnevenZonesTest.theLastNodeOfAZoneIsSucceededByOneThatIsUp`.

A second tester then showed the same with a spare whose disk hangs, since only a silent node was taken for down. Plans now also pass over nodes that are stuck, full or cut off.
`ClusterDiagnosisTest.noMoveGoesToANodeThatItWouldWaitFor`.

## A spare that is down

**Showed as** an automatic repair that chose a spare which had been dead for two graces, and so waited a grace more. A model tester of the core found it in this round.

**Cause.** Only shard peers report an absence, and a spare has none.

**Fix.** From level 3 a spare's neighbours in the overlay report it, and a repair chooses it last. `RemovalFaultsTest.aRepairPassesOverASpareThatStaysAway`.
Marking it `absent` was rejected: a node that starts more than a grace after `node add` would then get nothing from `shards rebalance`.

**Cost.** Up to four records in the directory every five minutes, while a spare is away. A node that died less than a grace ago can still be chosen.

## A zone's majority

**Showed as** five members in zones a, a, a, b, c after a repair, a drain or a removal, and a healthy `status`.

**Cause.** `ZoneRule` raises its limit until every seat can be filled.

**Fix.** With three zones or more, no plan takes a zone past `fairShare`. A repair then leaves the absent node its seats, a drain or a removal leaves four members, and `status` says to add a node in a smaller zone.
A zone that already has more, as a founder can choose, keeps that many, so its nodes are still replaced. `status` notes it. The other examples and the property of `UnevenZonesTest` show this.

**Cost.** Automatic repair follows the new rule from level 3, since it is part of what a record means. In such a cluster a shard has four live members in place of five, and so bears one more failure, not two.
`PlacementTest` expected five members there, and now works out each shard's size from the zones.
