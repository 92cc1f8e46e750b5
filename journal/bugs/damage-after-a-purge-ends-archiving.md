# After a purge, one lost table ended a shard's archiving

- **Found by.** A model tester, whose part was the core.
- **How it showed.** The store lost the swept base's heads, which every node had on its disk. No flush ended again, an emptied member never caught up, and a restore kept nothing.
  One flipped bit in an older table of the index did the same to archiving, once a merge reached it.
- **Cause.** No node makes anything of a volume again once a purge has reached it. A merge had no way round a table.
- **Fix.** A node writes lost heads from its own copy, unless a later purge has left that base behind. At level 5, after three failures of one merge, the leader leaves that merge's oldest table as it is, and the base says so (`DamagedTables`).
- **Rejected.** Making the table again from editions: its rows have the hashes of the original pages, which are gone.
- **What a second tester broke.** A model tester of this fix lost a base that had left a table alone, and no node could guess it again. And the leader never went back to a table that had been put back.
  A rebuild now tries each table (`Guess`), and the leader tries the merge again every eight volumes.
- **Tests.** `DamageAfterPurgeTest`, with the planted `lost-heads-stay-lost` and `merge-insists-on-a-lost-table`.
- **Left.** The events that such a table finds stay unreadable, with an alarm, though their bodies are sound (`aTableThatIsLostAfterThePurgeIsNotMadeAgain` expects that). [Leaves of heads that no node has kept](lost-cold-heads-end-archiving.md) are made again.
