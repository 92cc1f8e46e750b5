# K15: a new replica of a trimmed shard waited while the store was down

- **Found by.** A model's reading of the journal. On real nodes, `node remove` in an outage had not ended after 40 s.
- **Cause.** Only the archive served a base and its heads, though every trimmed replica has its own on disk.
- **Fix.** A member that the store has failed asks its leader, part by part, and checks each against the certificate (`PeerBases`). The leader has only the base of its last trim, so it then offers that one.
  Such a removal then took 7 s. A hostile seed showed that the answers to the new messages needed a check of the level too.
- **Rejected.** Sending the base without its heads. The member would count, but as a leader it could check no version.
- **Tests.** `TrimmingTest.aNewReplicaGetsItsBaseFromItsLeaderWhileTheStoreIsDown` and `anEmptiedReplicaTakesNoFalsePartOfItsBase`.
- **Cost.** Two messages, at level 3. A store that hangs must first fail a call, which takes 30 s.
