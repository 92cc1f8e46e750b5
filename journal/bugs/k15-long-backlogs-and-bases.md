# K15: the wait of a member that is far behind (open)

- **Found by.** Models' reading of the journal, which had left each.
- No fix was tried in this round. None loses data or gives a wrong answer.

| Wait | Ends | What a fix needs | Test, as a known bug |
|---|---|---|---|
| A member that the majority needs cannot hold a backlog that nothing can prove. With 1 GiB of `memory` that takes a million entries over 16 KiB, or 49 million smaller ones. | With another member, or more `memory`. An alarm says so. | An uncommitted tail kept on disk, in the store and in `RaftLog` | `LongTailsTest.k15ABacklogThatCannotBeProvedOrSpilledStallsItsShard` |
