# A revocation or a freeze returned while a removed node still ignored it

- **Found by.** A model tester, whose part was the core. `b6150dae` has both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Three of a shard's five members were cut off together, and one was removed by force. `credential revoke` and `tenant freeze` exited with 0, and the three went on serving the key. | A removed node is not asked, so it did not count as silent. | It counts in each generation that has not handed over. | `StaleMajoritiesTest.aRemovedNodeIsPartOfSuchAMajorityUntilItHasHandedOver` |
| A cut-off node was removed. A revocation from a machine whose clock was a minute ahead returned at once, and that node served the key for 15 s more. | The removal's age was one wall clock less another. | Each node times how long it has known of a removal (`RemovalAges`), and the command waits unless a majority of the directory says a minute. | `RetirementTest.aRemovalIsNoOlderForItsSignersSlowClock`, `RemovalAgesTest` |
| A node missed a rotation of the authority, which `keys revoke --authority` or `keys recover` then retired. Cut off, it served a key whose revocation had returned. Another model tester, whose part was access, found it. | A node with no key in force was not asked either. | Every member is waited for. | `RotationTest.aNodeThatMissedTheEndOfItsAuthorityMayStillHonourAKey` |

- **Not chosen.** Counting a removed node in past generations too. A majority of each has seen its successor, and one old removal would then let a node that is down fail every revocation in a shard of three.
- **Changed test.** `onlyAMajorityThatHasNotHeardKeepsHonouringACredential` had asserted the first bug. It now has no removed node, and the new test has that case.
- **Cost.** In a cluster that has ever removed a node, a revocation or a freeze takes 30 s for a minute after most of the directory has restarted, and while most of it runs the release before.
  So does each while a node waits to be enrolled.
  Once most of a shard's members have been removed by force, each exits with 1 and names them, though it holds at every other node.
