# G10: events outlived their retention, with no alarm

- **Found by.** Model testers, whose parts were time, erasure and backups.
- **How it showed.** The last of 70 retentions never expired anything. A restore reset the age of a quiet shard's last events. Clocks that had been fast stopped expiry.
- **Cause.** Each round began at the first retention. A time mark alone was never archived. No mark is due while the newest lies in the future, and a leader kept the lead that it had doubled on a wrong clock.
- **Fix.** The retention that has waited longest goes first. A mark past the archive makes a volume due, at a flush or within the hour. Setting the clock resets the lead. A mark in the future raises an alarm.
  A leader replaces such marks if it saw its own clock leave its setting, show their times, and come back, and it has kept that setting for longer than it was away (`ClockSettings`).
- **What failed.** Replacing all marks that lie in the future. A second model tester made all clocks slow for ten seconds, and events expired 18 days early, so it was undone.
  Coming back is not enough either: a machine that started slow, was set right for months, and falls back, has also come back. Hence the last condition.
- **Left.** If every member restarts after the spell began, its events and later ones are late by as much as the clocks were fast, with the alarm (`theyExpireEvenIfTheNodesRestartMeanwhile`).
  The log and the clocks are then the same as when the marks were right and the clocks are slow, where replacing them loses data. Only an operator's order could say which it is, and none exists.
  A spell that was longer than the rest of a node's life delays expiry by the difference (`clocksThatWereOnceFastDoNotStopExpiry`). Both are expected failures.
- **Tests.** In `RemovalOrdersTest`: `theLastOfManyRetentionsExpiresItsEventsOnABusyShard`, `aFlushArchivesTheMarkThatDatesEventsWhichAreAlreadyArchived`, `eventsOfASpellOfFastClocksExpireOnceTheClocksHaveComeBack`,
  `clocksThatAreAllSlowForAWhileAgeNothing` and `clocksThatFallBackToHowTheyWereBeforeTheyWereSetRightAgeNothing`.
- **Cost.** One more small volume each time that a shard falls quiet.
