# K14: full disks that needed an operator (two cases are open)

- **Found by.** Models' reading of [the journal](../full-disks.md). The simulator showed all three cases, and a fourth.

| Case | Cause | Fix | Test in `FullDisksTest`, and planted bug |
|---|---|---|---|
| A member that can write nothing has many streams, and stays full. | A base's heads did not fit in `last-reserve`. | It trims without the copy, as if that were lost, and fetches it once there is room. We had thought that the reserve must grow. | `aMemberWhoseLastReserveCannotHoldTheHeadsEmptiesByItself`; `full-waits-for-its-heads` |
| Such a member has all of a shard's events, and stays full. | It took entries without events on any disk. So the certificates of the archive's backlog queued in its log, and its base waited behind them. | With no room to spare, it leaves to the others an entry that changes neither term nor members. | `aMemberThatHasEveryEventEmptiesByItself`; `full-takes-every-certificate` |
| A majority can write nothing before the shard is archived. | A trim needs a committed certificate, and orders had taken all of `reserve`. | A third file, `archive-reserve`, opens only while the archive has the whole directory. So an outage's first order closes it, within seconds. | `aMajorityThatCanWriteNothingBeforeItIsArchivedEmptiesByItself`; `full-keeps-no-room-to-archive` |
| A member that can write nothing trims once, and never again. | Its first base freed no segment, so nothing opened `last-reserve` to write it. The sweep of old heads waited for that sync, and the next trim for the sweep. | After 10 s the next trim goes ahead. With no wait, a full majority used up its reserves on bases. | the first half of the test under Limit; `full-trim-waits-for-a-sync` |
| Such a member has trimmed all, and stays full. | Orders that were queued before its base took all of `last-reserve`. | Compaction may then have what is left of `archive-reserve`. | `aMemberWithOrdersQueuedBeforeItsBaseEmptiesByItself`; `full-compacts-only-on-the-last-reserve` |

- **On real nodes,** only the third was run, once for each build: three on a tmpfs of 200 MiB each, with 115 MiB to archive. An append succeeded 27 s after the store was back, and without the fix none did in 90 s.
- **Cost.** 1 to 8 MiB more of each disk. A full member that lacks heads needs the archive for its reads.
- **Limit.** All that a node has queued must still fit in its reserves, so many megabytes of orders after its disk has filled need an operator
  (`k14AMemberThatHasQueuedMoreThanItsReservesHoldTrimsButStaysFull`). A fix must keep the directory's records out of the log's queue while still applying them.

## Open: of five members one is down, one is full and far behind, and one has restarted

The shard takes no writes until room is made or the member is back. The restarted one counts once three others hold its seat, and the full one cannot stand aside, since that election needs everyone.
`k14AShardWithAMemberDownOneFullAndOneRestartedTakesNoWrites` shows it, and is expected to fail.

**Tried, and left out.** A new rule for commits, in the simulator only. The leader resigns, and the full member helps to elect the next. It then stands aside while it still counts, and gives up its seat.
The term's first entry commits once a majority hold it, and those of them that count are a majority together with that member. With no further fault, the restarted member counted and appends went on.

But only two members count until that entry commits, and the full one can give its promise only once, since it is then another incarnation. With that message lost, the shard had no leader and served no reads,
and room on the full disk no longer mended it. So a moment's loss on one link made the stall worse. A fix must keep the promise and repeat it, and needs a search in `RestartModel`. Neither was done.
