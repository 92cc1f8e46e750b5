# G10: events outlived their retention, with no alarm

- **Found by.** Model testers, whose parts were time, erasure and backups.
- **How it showed.** The last of 70 retentions never expired anything. A restore reset the age of a quiet shard's last events. Clocks that had been fast stopped expiry.
- **Cause.** Each round began at the first retention. A time mark alone was never archived. No mark is due while the newest lies in the future, and a leader kept the lead that it had doubled on a wrong clock.
- **Fix.** The retention that has waited longest goes first. A mark past the archive makes a volume due, at a flush or within the hour. Setting the clock resets the lead. Below level 5, a mark in the future raises an alarm.
- **What failed.** Two fixes lost data, and were undone. A model tester broke each.
  1. Replacing all marks that lie in the future. With all clocks slow for ten seconds, events expired 18 days early.
  2. Replacing them only if the leader had seen its clock leave its setting and come back, and had kept that setting for longer. Machines that start slow, are set right and slip back look just the same.
     So no rule that destroys a future mark can work: the log, the wall clocks and the monotonic ones are alike in both cases.
- **Rejected on paper.** Setting a future mark aside until a clock reaches it. Clocks that are 19 days slow, and then only one, would age by 18 days what right clocks had marked.
- **The stopwatch (level 5).** The marks and their rule stay as they are. A leader that can make no mark advances a second time line, with `Lapse` entries. A member approves one only if
  its monotonic clock has run that long since it saw the last one commit. Readings are compared only with each other, so an age by the stopwatch is never more than the true one,
  whatever the wall clocks do. An event expires once either line shows its age. That also ends J70's stall under a leader whose own clock is wrong.
- **A trap.** `Platform.nanos` adds whatever the wall clock gains, to count suspensions. The stopwatch needs `steadyNanos`.
- **What a tester broke.** A model tester had `retention set` expire an event at once with no `--yes`. The stopwatch knew its true age, and the command went by the date that a fast clock had given it.
  The command now also asks a majority what that age would remove (`RuleCommandsTest.anEventThatIsOlderThanItsDateSaysNeedsTheConfirmationToo`).
- **Left.** The stopwatch stands still while a majority is down, and starts only once the fault shows. [Fast clocks](fast-clocks-expire-events.md) have their own page.
- **Tests.** In `RemovalOrdersTest`: `theLastOfManyRetentionsExpiresItsEventsOnABusyShard`, `aFlushArchivesTheMarkThatDatesEventsWhichAreAlreadyArchived`,
  `clocksThatAreAllSlowForAWhileAgeNothing` and `clocksThatFallBackToHowTheyWereBeforeTheyWereSetRightAgeNothing`.
  For the stopwatch, `clocksThatWereOnceFastDoNotStopExpiry` and `WrongClocksTest`, which judges seeded histories of clocks and restarts by true time. Three bugs are planted.
- **Cost.** One more small volume each time that a shard falls quiet. While a stopwatch runs, an idle shard writes up to 300 lapses, and then one an hour with its volume.
