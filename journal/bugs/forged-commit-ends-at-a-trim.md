# A misled replica stayed down if its forged log ended where the others had trimmed

- **Found by.** The simulator: `sim/run --thief --archive --trace 830070116`.
- **How it showed.** Retired keys had made a cut-off member commit through entry 39. It answered nobody, rightly, but never mended itself, so its shard had a copy too few.
- **Cause.** The audit looks for a member's entry in the place of its last commit. The others had trimmed exactly through 39, so none could show it. Their acks were past its log,
  and the leader had no reason to offer a base, since it still had entry 40.
- **Fix.** The audit also asks for the entry after its commit. One that does not link to it is a rival, and is put to the majority like any other (`LogAudit`).
- **Test.** `MisledReplicaTest.aForgedCommitIsDroppedThoughItEndsWhereTheOthersHaveTrimmed`, with the planted `audit-ignores-the-next-link`.
- **Cost.** One more request to each member in 3 s, while an audit stays open.
