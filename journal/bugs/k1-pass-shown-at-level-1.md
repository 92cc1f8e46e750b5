# K1: at level 1, a caller's pass was shown to other nodes

- **Found by.** It was [a known exception](../relayed-passes.md), listed by a model that read the journal.
- **How it showed.** If no majority of the directory attested without one, members that answered as `48d06e0` does were sent the pass of whoever asked for a receipt. Each could use it at the asking node.
- **Cause.** `EvidenceGatherer.amongOlderMembers` chose that over refusing receipts during an upgrade.
- **Fix.** A node asks only in its own name. The exception is gone from `Passes` too, so no code can send a pass on.
- **Test.** `RelayedPassTest.anOlderMajorityGetsNoPassDuringAnUpgradeEither`, in place of the test that required the exception.
- **Cost.** In an upgrade straight from `48d06e0`, an upgraded node refuses receipts and exports as `unavailable` until a majority of the directory's members are upgraded and up.
  Members that run `b6150dae` attest without a pass at any level.
