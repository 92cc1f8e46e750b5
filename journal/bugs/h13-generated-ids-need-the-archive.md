# H13: Hawser's own ids needed the archive

- **Found by.** A model tester, whose part was to check a record of requests against the promises.
- **How it showed.** With the store down and a new leader, appends without an id, and saves of positions and groups, were refused.
- **Cause.** The ids were random UUIDs, which nearly always sort below a stream's greatest archived id. The manual said that they rise.
- **Fix.** `Events.newId` makes a UUIDv7, for Java, HTTP and the command. A save's id is two characters longer, so it is also above the
  random ids that a position already has.
- **Test.** `EventsTest` and `WorkerTest.aSavesIdIsAboveEveryRandomUuid`.
- **Cost.** An id shows when it was made. A stream of events whose archive has random ids from an earlier release still needs its filters.
  Longer ids would have ended that, but `Events.newId` promises a UUID.
