# S3: a key from before a revocation was certified again

- **Found by.** A model tester, whose part was the operator's commands.
- **How it showed.** A failed rotation left `keys/next.key`, and the folder was copied. After `keys revoke` and `keys enrol`, the copied secret was in force.
- **Cause.** `KeyRing.next` offered the stored key until it was issued. `keys recover` and a plain rotation would have certified it too.
- **Fix.** Every request gets a new key, so no command certifies one that is older than itself. Discarding the key on hearing of a revocation was the first idea, but a node
  that is cut off never hears. The 16 offers before the newest stay in memory, for rotations that overlap.
- **The same elsewhere.** Above 32 nodes the request went by roll call, which any process with a node's key can answer from anywhere, and which a member can replay for a
  minute, now to push the true offer out. It is no longer allowed there. This is from reading.
- **Tests.** `BundleTest.noKeyIsOfferedTwiceAndTheFirstOfTwoOffersCanStillBeIssued`, and `StolenAuthorityTest.aRecoveryAfterManyUnfinishedRunsKeepsTheProfileAndCertifiesNoKeyFromBefore`.
- **Cost.** A rotation connects to every node. That was not measured again; 600 such connections [took about 3 s](../six-hundred-nodes.md#the-operator-a-roll-call) for `status`.
  If two rotations overlap, the earlier one's key is issued, and the node restarts before it takes that up, it raises an alarm and needs `keys rotate --node`.
  A node of an earlier release still offers its old key.
