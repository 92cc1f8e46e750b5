# L11: a restore took the history of a copy with retired keys

- **Found by.** A model tester, who followed up suspected losses.
- **How it showed.** A copy of two nodes, from before a rotation, archived to the real folder. The restore exited 0 with the copy's event and none of the real ones,
  if the copy had more orders or over 256 volumes.
- **Cause.** The directory's fork was decided by the order of two hashes, so the rotation could go unseen. And a certificate by keys in force was sought only among the newest 256.
- **Fix.** Forks are found as for [L10](l10-restore-picks-among-histories.md), with no limit. A shard's branch is passed over if keys in force have signed a log that retires its signers.
  An end that only retired keys signed needs `--accept-retired-keys`, and so does a directory whose signers only the profile knows as retired.
- **Wrong guesses.** That the branch with keys in force is the later: an abandoned branch may have other signers than those that were rotated since. And that the directory's branch
  which retires the other's keys is the real one: a cluster that was put back to before a rotation looks exactly like the thief. So that fork is always the operator's.
- **Test.** `ForkTest`, and `ArchiveVerdictsTest.aProvenTenantRetiredKeysAndHalfARotationAreEachJudged`.
- **Cost.** A restore needs the flag if the loss came within seconds of a retirement, or if a forced removal took a shard's majority. In an archive of `b6150dae`, within an hour.
