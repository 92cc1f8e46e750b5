# K12: retirements that cost a shard its majority, or could not be finished

**Found by** reading, in an earlier round.

| Case | State |
|---|---|
| Two `keys revoke` at once each count on the other's node | Real, and fixed at level 3: the second order's [premise](l4-remove-beside-drain.md) fails, and its next look does not count the revoked node. `RacingCommandsTest.theSecondOfTwoRevocationsIsRefused`. |
| An incomplete `keys revoke --authority` cannot be run again | Real, and fixed. The old secret stays in the authority file until the retirement is complete, and a run that finds it there only waits. `aNodeAddedUnderTheOldAuthorityKeepsARotationUnfinished`. |
| A member fails between a removal's check and its order | Cannot be fixed. |

No check can tell a member that failed just before the order from one that fails just after it, and both leave the same shard: short of a majority until that member is back.
Only moving the shard first avoids that, which is `node drain`. A removal cannot wait for a move, since it is how a compromised node is cut off.

The window is the time that an order takes to sign and commit.
