# A shard that needs a far-behind member waits out an outage of the store (open)

- **Found by.** A model tester, who tried to break [the fix for emptied members](emptied-in-turn.md), which caused it.
- **How it shows.** Of three members one has a new disk and leads, one is behind its trim, and the third dies while the store is down. Two are up, and the shard takes no writes until the store or the third is back.
  A leader that has restarted since the member went away does the same. Nothing is lost, and no answer is wrong.
- **Cause.** To start from a base the member gives up its log, of which it may have the last copy. It first reads that back from the store.
- **No fix was built.** To let it go in an outage brings the loss back. The leader cannot send what lies between, which only the store has. To keep the old entries beside a base needs a log with a gap, in the store and its index.
- **What was done.** `status` now points at the archive for such a shard, and no longer only at an election. For a time the member could go by the readings that its leader had trimmed on.
  [That lost events](d5-lagging-member-deletes-the-last-copy.md), so the stall now comes under any leader.
- **Test.** `TrimmedMovesTest.andAfterItsLeaderHasRestarted`, which is expected to fail.
