# G10: events outlived their retention, with no alarm

- **Found by.** Model testers, whose parts were time, erasure and backups.
- **How it showed.** The last of 70 retentions never expired anything. A restore reset the age of a quiet shard's last events. Clocks that had been fast stopped expiry.
- **Cause.** Each round began at the first retention. A time mark alone was never archived. No mark is due while the newest lies in the future, and a leader kept the lead that it had doubled on a wrong clock.
- **Fix.** The retention that has waited longest goes first. A mark past the archive makes a volume due, at a flush or within the hour. Setting the clock resets the lead. A mark in the future raises an alarm.
- **What failed.** Two fixes lost data, and were undone. A model tester broke each.
  1. Replacing all marks that lie in the future. With all clocks slow for ten seconds, events expired 18 days early.
  2. Replacing them only if the leader had seen its clock leave its setting and come back, and had kept that setting for longer. Machines that start slow, are set right and slip back look just the same.
     So no rule that destroys a future mark can work: the log, the wall clocks and the monotonic ones are alike in both cases.
- **Left.** After most clocks were fast, new events do not age until that time, with an alarm (`clocksThatWereOnceFastDoNotStopExpiry`, an expected failure).
- **A third way, not built.** Set future marks aside at level 5, and do not destroy them. Each is ignored while it lies ahead, and bounds expiry again once a member's clock reaches it.
  A slow spell then re-dates nothing for good. It needs a new kind of mark and a list in `Rulings`. Events that are appended during a slow spell would age by those clocks, which today they do not.
- **Tests.** In `RemovalOrdersTest`: `theLastOfManyRetentionsExpiresItsEventsOnABusyShard`, `aFlushArchivesTheMarkThatDatesEventsWhichAreAlreadyArchived`,
  `clocksThatAreAllSlowForAWhileAgeNothing` and `clocksThatFallBackToHowTheyWereBeforeTheyWereSetRightAgeNothing`.
- **Cost.** One more small volume each time that a shard falls quiet.
