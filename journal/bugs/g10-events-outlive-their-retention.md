# G10: events outlived their retention, with no alarm

- **Found by.** Model testers, whose parts were time, erasure and backups.
- **How it showed.** The last of 70 retentions never expired anything. A restore reset the age of a quiet shard's last events. Clocks that had been fast stopped expiry.
- **Cause.** Each round began at the first retention. A time mark alone was never archived. No mark is due while the newest lies in the future, and a leader kept the lead that it had doubled on a wrong clock.
- **Fix.** The retention that has waited longest goes first. A mark past the archive makes a volume due, at a flush or within the hour. Setting the clock resets the lead. A mark in the future raises an alarm.
- **What failed.** Replacing marks that lie in the future. A second model tester made all clocks slow for ten seconds, and events expired 18 days early, so it was undone.
  The next try had the leader notice its own clock jump and return. But `Platform.nanos` follows a forward jump, and `awakeNanos` must not decide an expiry.
  A build that used `awakeNanos` all the same passed both reproductions once, so a plain monotonic clock in `Platform` may do.
- **Left.** After most clocks were fast, new events do not age until that time (`clocksThatWereOnceFastDoNotStopExpiry`, an expected failure). An operator's order could
  state the true time, and let marks after it be replaced.
- **Tests.** In `RemovalOrdersTest`: `theLastOfManyRetentionsExpiresItsEventsOnABusyShard`, `aFlushArchivesTheMarkThatDatesEventsWhichAreAlreadyArchived`, `clocksThatAreAllSlowForAWhileAgeNothing`.
- **Cost.** One more small volume each time that a shard falls quiet.
