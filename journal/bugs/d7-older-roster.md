# D7: an older copy of the roster had a shard served twice

- **Found by.** A model tester, who reproduced a known issue, and saw that the journal named a fix for it.
- **How it showed.** Drains left a shard on one node, which was then cut off. The other disks were lost, and a recovery ran from a copy of the authority's folder that knew of no drain. Both sides acknowledged version 2.
- **Cause.** The command allowed fewer silent nodes than a majority of the smallest replica set, and took that size from the roster.
- **Fix.** While the directory is down, and in a put-back, every node must answer or be named with `--gone`. The count of a set's size is deleted.
- **Nodes that were added since.** An older roster lacks those too. With an archive, the command now also waits for every node that the archived directory has added (`LaterOrders`;
  `PutBackOrdersTest.theArchiveKnowsOfNodesThatAnOlderRosterLacks`). Without one, or if the store never got that order, [no rule can tell](../authority-roster.md#what-has-no-safe-rule).
  `CutOffNodesTest.anOlderCopyOfTheRosterMissesAddedNodes` is expected to fail.
- **Test.** `CutOffNodesTest.anOlderCopyOfTheRosterNeedNotKnowOfTheDrains`; planted as `recovery-beside-a-silent-node`.
- **Cost.** One machine out of reach now holds up a recovery of the directory, until it answers or is declared gone.
