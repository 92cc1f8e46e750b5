# L4: a removal beside a drain stopped every shard

**Found by** two model testers, of the operator's commands and of the core.

**Showed as** shards that never served again, after `node drain 3` and `node remove 1` at about one time, with no `--force`.

**Cause.** Both the command and the directory judged a removal by a shard's settled members, though it may already be in a later generation.
And the order's `checkedAt` guarded only against other removals.

**Fix.**
- `Change.Premise`, at level 3, names the topology that an order was judged on. The directory refuses the order if another has changed nodes, keys or placement since.
  `Judgement` sends it for drains, removals, moves, changes of address, new keys and revocations. After such a refusal it looks and decides again, up to eight times.
- The command and, at level 3, the directory check every generation from the settled one on.
- A drain or a removal always lists its shards' new members. `Place` already names the generation that it replaces, so this race is closed below level 3 too.
  There the command also compares the directory with its look just before it signs.
- `node drain` and `node restore` look at the node's state before they exit with 0.

**Rejected.** The directory's version as the premise. Each settled move and each key that is taken up changes it, so a compromised node could not be removed during a long move.
`Topology.asOrdered` is a digest of what was ordered, and so adds no state to a base.

**Tests.** `RacingCommandsTest.aRemovalBehindADrainIsRefused` holds one command's order while the other runs. `RacingOrdersTest` has the directory's rules, and shows that level 2's records replay as they did.
Random seeds race a removal with a drain, and catch the planted `order-on-a-stale-look`.

**Cost.** Level 3. `audit` lists a drain or a removal with its placements, and lists overtaken orders as refused. A node that a pending move needs for a majority must be drained before it is removed.
The command of `b6150dae` sends no premise, so it gets only the directory's check of generations.
