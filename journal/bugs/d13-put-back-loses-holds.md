# D13, X2: a put-back lost holds and revocations that the archive had

- **Found by.** A model tester, whose part was the known issues.
- **How it showed.** After a put-back a held stream was erased, and a revoked key read and wrote.
- **Cause.** A put-back gives up every later order on purpose, and made no exception.
- **Fix.** A node compares its directory with every history in the archive (`Protections`). The command signs what is missing, and hands it to all nodes before it recovers the directory.
  They serve nobody until it is applied, and the first leader appends it, so an interruption opens no gap. Before the command, a member of the directory that finds the archive ahead serves nobody either.
- **Rejected.** Taking all archived orders: moves would name nodes that lack the copies, and a put-back could not undo a mistaken order.
- **Tests.** `PutBackKeysTest.theArchivesHoldsAndRevocationsAreKept`.
- **Left.** Before the command, nodes outside the directory still serve a shard that the archive has nothing newer of. The profile's own key is not revoked, and the command says so.
  If the archive has moved since the copies, only the old place is read, and later protections are lost in silence, as a model tester showed.
  A move would have to leave its order in the old place, for the command to follow. Freezes and deletions are not kept. The list rests on one node's word, which can thus get other keys revoked.
