# Batches that waited for an election delayed it

- **Found by.** A model tester, whose part was the core.
- **How it showed.** With 100 batches of 1,000 appends open, a paused leader stalled its shard for 3 to 4 s, against 1 s.
- **Cause.** Each append that began to wait for a leader walked all the others, on the loop.
- **Fix.** `Waits.Line` drops ended waits only from its front.
- **Test.** `WaitsTest.aWaitJoinsALongLineWithoutWalkingIt`.
