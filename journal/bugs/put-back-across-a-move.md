# A put-back from either side of a move deleted a shard's only copy

- **Found by.** A model tester, whose part was the core.
- **How it showed.** Data folders were copied at different times and put back. One had a directory from after a move, and the new members' were from before it. `status` advised an accepted loss, and the shard came back empty.
- **Cause.** A node deleted its replica as soon as the directory showed that others had taken over. That proves that they once had the shard, and not that they still do.
- **Fix.** A replica that did not see the move is set aside until a new member is heard to lead (`FormerReplicas`). If a majority has nothing and such a copy is the best, `--accept-loss` leaves the empty replicas alone, and orders
  a `Recall`: the holders become a settled generation, elect as on any log from before one, and move the shard to its members. Until then the best holder is not safe to stop or remove.
- **Not chosen.** A plain move back, which the empty members would have to lead. Taking the directory back, which would forget revocations.
- **Tests.** `LostMajorityTest.aFormerMemberKeepsTheLastCopyUntilTheShardIsRecalledAndHasMovedAgain` in `sim`, with the planted `delete-the-last-copy`, and `aShardComesBackFromItsFormerMembersAfterAPutBack` in `cli`.
- **Cost.** A new kind of change, at level 3, and a field at the end of a node's status. A node that was away for a move keeps that replica on its disk while the shard has no leader. A former member that is down during the vouch
  is passed over like any other copy out of reach, so `status` asks for it first.
