# A stream with `start=end` was told that it was open before it had an end

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** While some shards had no majority, an `EventSource` with `start=end` got 200 and a comment to reconnect. It did so
  later, at a later end, and missed what was appended on healthy shards after it had opened.
- **Cause.** Every passing refusal of a stream was a 200 that ends at once, also when the reader had no place to come back to.
- **Fix.** Such a request gets no reply until the end is known. The node tries each second, and closes the connection after 60 s, on which
  an `EventSource` tries again.
- **Tried.** First the real 503. A second model tester showed that an `EventSource` which follows the old manual then gives up for good.
  Fixing the end of the healthy shards alone was rejected: a shard that comes back takes appends before its end is asked for.
- **Test.** `LongCallsTest.aStreamFromTheEndOpensOnlyOnceItsShardAnswers` and `aStreamWhoseEndIsNotKnownIsNotToldThatItIsOpen`.
- **Cost.** Such a reader is not told why it waits. One whose tenant has no connection to spare gets 429, and a proxy may answer for a node
  that is silent.
