# T4: two of four peers could unseat a leader, and fixtures skipped the check of seals

- **Found by.** A model's reading of the tests.
- **How it showed.** Without its wait of 1 s, `GivingWayTest.aMinorityOfWitnessesUnseatsNobody` had an election.
- **Cause.** `ClientAccess` counted as witnesses only the peers that had reported a finding.
- **Fix.** Every shard peer that is reached is a witness. The test has no wait, and also runs with peers that have tried nothing.
- **Fixtures.** The storage tests now seal their batches, and open stores with the real check. Nothing in the product failed. One test keeps the switch: `NameBackfillTest` opens a folder that format 2 wrote from the old
  fixtures, whose uncommitted entry the check would rightly drop.
- **Cost.** None.
