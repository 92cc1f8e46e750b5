# D5: stopping the last keeper got round the refusal of `node remove`

- **Found by.** A model tester, who reproduced what the journal had admitted.
- **How it showed.** One node had the last sound copy of a damaged volume. Its removal was refused while it ran, and accepted once it was stopped.
- **Cause.** `ClusterStatus.lastCopies` gave none for a node that did not answer.
- **Fix.** A silent node is taken to keep the whole log of every shard that it ever held, and the usual rule judges that. Its removal is refused, and its drain exits with 1, unless the members that stay have every archived entry.
  `node remove --gone` is the operator's word that the disk is gone.
- **Rejected.** Asking for `--force`, which also switches off the check for a majority. Every dead node of a trimmed cluster would then have been removed unchecked.
- **Test.** `LastKeeperTest`.
- **Cost.** Once logs are trimmed, removing a node that is down needs `--gone`, even if it was drained before it stopped.
