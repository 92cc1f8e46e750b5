# H2: one full disk slowed a shard's archiving until all were full

- **Found by.** A model tester, whose part was disks.
- **How it showed.** With one follower of five full, a shard was archived at 2 MiB a second, and the other four disks filled in 93 s.
- **Cause.** The leader asks only as many members for a seal as it needs. A full member cannot judge, so about every second volume waited 15 s for the rest to be asked.
- **Fix.** Full members are asked last, as unreachable ones are.
- **Test.** `FailingStoreTest.aFullMemberHoldsUpNoVolume`; planted as `ask-a-full-member-to-seal`.
- **Cost.** None.
