# S2: key commands reported a retirement that had not happened

**Found by** model testers of the operator's commands. The last two were found in this round.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| `keys revoke --node` exits 0, and the node serves | A rotation committed after its look, so the floor retired nothing new | The order has [a premise](l4-remove-beside-drain.md). At any level the command then checks that no key is on offer, and orders again if one is. | `RacingCommandsTest.aRevocationBehindARotationRetiresTheNewKeyToo` |
| By reading: a rotation of the authority gives a revoked node a key | A key under the next authority outranks the floor | The premise, and a key is left out if its node has changed since it was asked. No node is asked until the client's routes show its floor. | `aRotationBehindARevocationGivesTheNodeNoKey` |
| `keys rotate --authority` is "finished", and the old authority gives orders | It judged only the nodes of its first look | At its end it names every member that is still under the old authority, and exits with 1 | `aNodeAddedUnderTheOldAuthorityKeepsARotationUnfinished` |
| `keys revoke --node` misses the key of a bundle that has not started | Once the founders are gone that key has a higher epoch than the directory records | The floor goes above the epochs of all earlier nodes | `RotationTest.aRevocationReachesTheKeyOfABundleThatNeverStarted` |
| `keys rotate --authority` exits 0 and changes no key | An old secret in the file was taken for a rotation to resume, though that authority had long retired | It finishes that rotation, says that it made no new authority, and exits with 1 | `RotationTest.aRotationThatRetiresNoAuthorityIsNoSuccess` |

**Rejected,** for the last: beginning a new rotation at once. The command cannot tell a rerun from a new wish, and a second rotation ends the `ca.pem` that HTTPS callers hold.

**Cost.** A rerun after an interruption exits with 1 if the nodes had finished the rotation by themselves. Below level 3, a revocation that commits in the moment between a rotation's last look
and its order can still be outranked. The revocation then exits with 1, unless the rotation's order takes longer than its 5 s wait.
