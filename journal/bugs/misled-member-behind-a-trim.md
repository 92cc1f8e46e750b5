# A misled member behind a trim kept its shard down

- **Found by.** The simulator: `--thief --archive`, seed 730327 on `2932ac70`.
- **How it showed.** Retired keys had made one member commit a forged entry. Two others restarted, so the shard needed that member. It refused the leader's entries for ever, and nothing committed.
- **Cause.** A replica in doubt asks the others for their entries at its commit, and they had trimmed those. No base could be proved, since its signers' keys were retired and no majority could sign. The leader sent the true entries from the archive, but `LogAudit` did not look at appends.
- **Fix.** It also compares the link of a leader's next entry with its commit. As before, only a majority's seals make it drop its log.
- **Test.** `MisledReplicaTest.soIsOneThatEndsBehindTheirTrimWhileTheShardNeedsIt`; planted as `audit-ignores-the-leaders-entries`. Two earlier scripts did not stall, because a base could still be proved.
- **Cost.** A replica in doubt decodes one copied run more.
