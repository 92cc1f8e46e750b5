# G6: expired events returned after a recovery

- **Found by.** A model, by reading.
- **How it showed.** The chosen copy was from before an expiry. Its events read again until `retention resume`, or for good if the retention had been cleared.
- **Cause.** A recovery kept only the erasures of streams.
- **Fix.** It also keeps each archived expiry, cut to the copy's length (`KeptRemoval`). An expiry names indexes, where the copy may have other events. So it carries the position of its last entry,
  and a member approves it only if its own log has committed that very entry.
- **Rejected.** Cutting it at the copy's commit, with no hash. Copies that served by `--without-archive`, or a second recovery from a shorter copy, would have lost new events.
- **Tests.** `KeptErasuresTest.anExpiryIsKeptAndCoversNoLaterEvent` and `norAnyThatTheCopiesHaveTakenSince`. Planted as `recovery-forgets-expiries` and `kept-expiry-covers-other-events`.
- **Cost.** A recovered shard with a retention is down for one more round of approvals, and a majority must read the archive.
- **Left.** An expiry that was not archived yet is on no disk that is left, and in no object (`anExpiryThatWasNotArchivedIsLost`). Nobody is told that an expiry is safe, as they are of an erasure.
  An expiry that reaches into what the copies have since replaced is not kept either. Those copies have served its events already.
