# A restore took the live history for a thief's

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** A put-back gave up a drain. The cluster was lost just as the repeated drain ended. The restore passed over the live history, could not be told to take it, and kept 1 of 11 flushed events.
- **Cause.** The given-up history had made the same generation, so its certificates counted as in force. `ShardBranches` took that log as proof that the live one's signers were retired before they signed.
- **Fix.** A log proves nothing once another branch holds a record that replaces it, under an authority in force. The restore then refuses until the branch is named, and that needs `--accept-retired-keys`.
- **Test.** `NamedHistoryTest.aReplacedHistoryProvesNothingAgainstTheOneThatReplacedIt`.
- **Cost.** A thief who copies a true record into a branch can make a restore ask, where it passed over that branch.
