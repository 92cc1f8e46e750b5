# N4: five seconds of skew kept a dead worker's shards unread

- **Found by.** A model tester, whose part was faults over time.
- **How it showed.** An HTTP worker called three nodes in turn, of which one had a fast clock. It never took over from a dead worker.
- **Cause.** The fast node dated the watch. The next took that date for the future, and began the watch again.
- **Fix.** A worker's time does not go back: it goes on from the latest time in its ticket. That needs no new field.
- **Test.** `TicketTest.aDeadWorkerIsReplacedInTimeThoughOneNodeInThreeHasAWrongClock`.
- **Not chosen.** Moving a future date back to now. The fast node would then see a whole patience pass at each visit, and evict live workers.
- **Cost.** A worker that leaves a fast node for good takes over late by as much as that node was fast.
