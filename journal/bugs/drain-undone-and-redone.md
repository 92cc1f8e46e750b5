# A drain that was undone and ordered again took the last copies of a damaged volume

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** A drain rightly waited for a damaged volume. After `node restore`, the same drain ended in 3 s with nothing read back. So did the next, and an acknowledged event was gone.
- **Cause.** `Leavers` dated a member from the last ordered generation that lacked it, though that one had never taken over. So it looked newer than the rest, and was not asked.
- **Fix.** A move also needs [the members' own word](emptied-in-turn.md) on what they keep. Generations still say who must read for itself, and are all there is below level 3, so a leaver now dates from the first that had it.
- **Test.** None is left. Since [the read-back index](../read-back-index.md), no rule depends on when a member joined.
- **Cost.** A node that once left a shard, and came back, counts as an old member when it leaves again.
