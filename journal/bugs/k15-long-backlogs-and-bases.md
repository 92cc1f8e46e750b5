# K15: the wait of a member that is far behind (open)

- **Found by.** Models' reading of the journal, which had left each.
- It loses no data and gives no wrong answer.

| Wait | Ends | What a fix needs | Test, as a known bug |
|---|---|---|---|
| A member that the majority needs cannot hold a backlog that nothing can prove. With 1 GiB of `memory` that takes a million entries over 16 KiB, or 49 million smaller ones. | With another member, or more `memory`. An alarm says so. | An uncommitted tail kept on disk, in the store and in `RaftLog` | `LongTailsTest.k15ABacklogThatCannotBeProvedOrSpilledStallsItsShard` |

## What was tried

While a member was away, each of the others gathered a checkpoint every 64 entries, and kept them in memory. A leader later gave the nearest to a member that asked for a proof. That needs no new message, and in the simulator it ended the test's stall.

It was not kept. The stall returned when the last holder of the backlog restarted, or when a signer's key was rotated, and both are ordinary during a long absence. The checkpoints also take memory that grows with the absence, on every member.
Storing them would mend only the restart. So the fix is still a tail on disk, whose cut points and summaries `RaftLog`, the store and its snapshots all keep in memory today.

## Several backlogs that each fit (fixed)

Eight backlogs of three fifths of a ration each stalled too. Shards that had their turns first used the whole ration, and the lowest could overdraw it by only a half. It may now overdraw it
by a whole one, within the same three rations for all senders. `LongTailsTest.soDoBacklogsThatEachTakeMostOfARation` stalled before. The cost: a sender that abuses its ration can take two of the three.
