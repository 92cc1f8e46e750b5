# A second `node add` took a bundle that a retired authority had made

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** `node add` was killed before its order, and the authority was rotated. The second run exited with 0, and its node was refused by every peer.
- **Cause.** [Keeping the first run's keys](l6-node-add-deletes-keys.md) asked for the same id, cluster and address, and not for the same authority.
- **Fix.** The command refuses that folder, and says to delete it.
- **Test.** `RacingCommandsTest.aBundleFromBeforeTheAuthorityChangedIsNotAdded`.
- **Cost.** None.
