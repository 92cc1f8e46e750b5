# A stream with `start=end` was told that it was open before it had an end

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** While some shards had no majority, an `EventSource` with `start=end` got 200 and a comment to reconnect. It did so
  later, at a later end, and missed what was appended on healthy shards after it had opened.
- **Cause.** Every passing refusal of a stream was a 200 that ends at once, also when the reader had no place to come back to.
- **Fix.** Such a reader gets the real 503 or 429.
- **Tried.** Fixing the end of the healthy shards alone was rejected: a shard that comes back takes appends before its end is asked for.
- **Test.** `LongCallsTest.aStreamWhoseEndIsNotKnownIsNotToldThatItIsOpen`.
- **Cost.** An `EventSource` that first opens with `start=end` during an outage of over 5 s gives up, and its program must open it again.
