# H4: an idle client never found the nodes that replaced its own

- **Found by.** A model tester, whose part was plain use.
- **How it showed.** Each of three nodes was replaced at its own address while a Java client was idle. Every call then failed with "node 5
  answers at ..., not node 2", though the seeds were right.
- **Cause.** A channel demands the node that it first met, and questions about the routes went over those same channels.
- **Fix.** Once a channel has met another node, such questions go on a connection of their own, which takes whoever answers. Its proof is
  judged like a seed's.
- **Test.** `FindingTheClusterTest.anIdleClientFindsNewNodesAtTheOldAddresses`.
- **Cost.** None. If every node has also changed its address, and no seed leads to one, an idle client knows nobody, just as a new one. No
  fix can help there; DNS names as seeds do.
