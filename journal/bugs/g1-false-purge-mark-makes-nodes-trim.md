# G1: a false mark of a purge made nodes trim their last copies

- **Found by.** The journal admitted it, and a model tester of the admitted limits showed it.
- **How it showed.** The store lost an object. Three added objects, made with no key, had all nodes trim its events.
- **Cause.** `ReadBack` proved stubs by the base that the newest mark named, which nobody had certified.
- **Fix.** It reads no mark. Its base is certified in the replica's log, in its leader's offer, or by a majority of members and keys in force whose certificate `StoreGate` has passed.
- **Test.** `ShardPurgeTest.aReadBackTakesEditionsOnlyUnderABaseThatKnowsTheRemovals`, which had required the wrong outcome.
- **Cost.** A node that missed a purge, and has a trim due before it has caught up, can raise the alarm of a lost object. That is by reading.
