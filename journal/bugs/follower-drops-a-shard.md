# A follower stopped reading a shard after an exception

- **Found by.** A model, by reading.
- **How it showed.** If sending a fetch or keeping its page threw, the follower never asked that shard again, and went on with the others.
- **Cause.** Only a fetch that completed normally led to the next.
- **Fix.** `Follower.fetch` turns any exception into `unavailable`, which shows in `trouble()` and is tried again.
- **Test.** `FeedOutageTest.aFetchThatThrowsIsTriedAgain`.
- **Cost.** None.
