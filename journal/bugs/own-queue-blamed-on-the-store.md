# A node blamed a sound store for its own queue

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** One follower of 1,024 trimmed shards, on a store that took 150 ms a call, raised "the archive is failing".
- **Cause.** Any reader that ran out of time counted as a failure of the store, though it had waited for one of the node's 16 threads.
- **Fix.** It counts only if one call to the store has taken half of the reader's time.
- **Test.** `HistoriesTest`.
- **Cost.** None. That follower is still told to retry, and reads more slowly than by pages.
