# H6: clients could not reach a moved shard while the directory had no quorum

- **Found by.** A model tester, whose part was the core.
- **How it showed.** A shard finished its move while the directory was down, and its former members then stopped. It was serving, and every
  append and read failed.
- **Cause.** A client tried only the settled members. The test then showed two more causes. A shard whose old members were the directory's
  was not used to confirm a node for a lookup. And a call waited for ever for a lease on one old member that was still up.
- **Fix.** After as many tries as there are old members, or once all are in trouble, a call also tries the members of later generations in
  the signed map. Shards count as alike only if all their generations are. A call that gets no lease on one member of a moving shard goes to
  another.
- **Test.** `FindingTheClusterTest.aShardIsFoundAtItsNewMembersBeforeItsMoveIsRecorded`.
- **Cost.** None.
