# K9: a removal or a drain could give up a shard's last sound copy

**Found by** reading, in an earlier round. Both are real. The third part of K9, about a restore, is not here.

| Case | Cause | Fix | Test, in `ClusterDiagnosisTest` |
|---|---|---|---|
| With one replica, removing a move's target before the move is recorded | Only that node knows that it has taken over, and one replica's word does not count | `Sparing` checks [every open generation](l4-remove-beside-drain.md) | `aMovesOnlyTargetIsNeededBeforeAnyoneReportsTheMove` |
| A drain shrinks a shard onto damaged members | A drain checked nothing | A shard that gets no other member must keep a majority that [can be counted on](l5-safe-to-stop-counts-too-many.md) | `aDrainThatShrinksAShardNeedsTheRestToBeSound` |

**Cost.** Such a drain is refused until the members are mended, or a node is added.
