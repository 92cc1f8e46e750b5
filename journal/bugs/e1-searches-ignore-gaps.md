# E1: searches and counts ignored gaps

- **Found by.** Two model testers, whose parts were the newer calls and use from outside.
- **How it showed.** A worker that took over a dead one's shards passed removed events with no gap. `read --group` took quadratic time over expired events, and a listing of positions read them all.
- **Cause.** `Tally` counted only events. So `Look` moved the worker over a page of gaps as if it were empty, and `Survey` never stopped at one.
- **Fix.** A gap waits for a reader as an event does, and counts towards the limit of a count.
- **Tests.** `GapsTest.aWorkerThatTakesOverGetsTheDeadOnesGaps` and `aSearchOrACountDoesNotReadAllThatHasExpired`.
- **Cost.** A position behind 10,000 gaps lists a lag of 0 events with `more`.
