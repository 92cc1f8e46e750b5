# A client that had fallen behind could get no lease

- **Found by.** A model, in torture's `frames-in-flight`, which passed although appends timed out. It judged calls only while the rotation ran.
- **How it showed.** On 32 cores that other work shared, seed 41001 had 14,885 appends fail and a stall of 34 s. Every call of the Java client took over a second for 36 s, from before the first
  fault, while HTTPS was at first served. Most said that no majority answers.
- **Cause.** The client's one thread started cold, and fell behind. Each sweep then renewed or judged a lease for every waiting call and shard. We infer that this left the witnesses' answers unread until their four seconds had run out.
- **Fix.** Calls to one replica set share one look, until a witness answers or 10 ms pass. Only "not yet" is remembered, so no lease lasts longer.
- **Measured.** The same seed, under a like load and with [the leaders' score](../leader-score.md), had three appends time out, all in the first seconds. The client was prompt 16 s after its start, and leases were under 1% of its profile.
  That run still failed the new rules: after the removal, 769 appends were refused, and shards stalled until 4.7 s after the links healed, as leaders handed them round.
  Both were then changed. One more run, at a load average of 100, had 208 appends fail and held too few records to go on. **The scenario has not yet passed, and has not run on a quiet machine.**
- **Wrong guess.** That the stall was in the removal, whose neighbours lose their quick majority. With 6 and 10 nodes that stall lasted only until the links healed, under 3 s.
- **Tests.** `WitnessesTest.callsThatWaitForOneLeaseShareOneLookAtIt`. The scenario now fails on any failed call of the Java client from the start of a hold, and on a stall 2 s past it (`CheckerTest`).
