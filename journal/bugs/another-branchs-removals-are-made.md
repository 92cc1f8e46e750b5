# Another branch's removals could take live events

**Found by** a model tester of the fixes, by reading. The simulator showed both.

| Case | Fix | Test, in `KeptErasuresTest` |
|---|---|---|
| After two recoveries of which neither names the other, a third would erase a stream of the other's, though this history had written it since. | The command refuses, and names the stream. | `oneOfAnUnrelatedRecoveryIsOnlyADoubtOnceTheShardHasServed` |
| A restore of a branch that was given up would make the other branch's expiries, whatever its own retentions were. | A restore of a shard that has forked keeps only its own history's expiries. | `aRestoreOfABranchThatWasGivenUpTakesNoExpiryOfTheOther` |

The first fix kept no expiries at all there. Another model tester showed that any earlier put-back then made a cut undo them (`old-put-back-makes-a-cut-undo-expiries`, `butARestoreOfTheLiveBranchTakesItsOwn`).

**Cost.** The operator must erase such a stream again, or pass `--without-archive`.
