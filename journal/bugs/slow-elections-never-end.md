# An election among slow nodes could go on for ever

- **Found by.** A model, while it scripted [the contested hand-over](k16-stalls-outside-any-fault.md) in the simulator.
- **How it showed.** With every message of a shard 350 ms late and heartbeats on time, a kill or a hand-over led to 43 terms in 60 s, none with a leader.
- **Causes.**
  1. A candidate that gave way stood again after 300 ms, with the same ballot. The pre-votes of its first try then arrived, and it began the term beside its rival.
     All saw the split at once and stood together again, which skips the doubled wait of a term with no leader.
  2. A new term got 600 to 1,200 ms however congested the nodes were. A candidate then dropped votes that were on their way, and a leader that had resigned stood against its own successor.
- **Fix.** In `ElectionTimer`, the wait of one that gives way doubles with each leaderless term. While any peer is congested, both waits are at least 3 s, as that for a resend already was.
- **Wrong guess.** That the successor's 300 ms were too few. The leader's heartbeat overtakes its resignation, so the others stand before that wait begins. Making it 3 s shortened no election below.

Simulated seconds from a kill until the shard takes appends, with a node congested. Each is the mean of 3 seeds, or 20 for the last column, cut off at 60 s. Six trips are the least.

| Delay of messages to each member | 350 ms | 600 ms | 350 ms, and 2 s to two | Random, up to 1.5 s |
|---|---|---|---|---|
| Before | 60 | 60 | 60 | 13.1 |
| Giving way doubles | 3.5 | 8.1 | 15.7 | 9.2 |
| And a term gets 3 s | 3.5 | 7.6 | 21.2 | 8.8 |
| And giving way lasts 3 s | 2.1 | 3.6 | 7.1 | 4.7 |

On five real nodes with 16 shards, proxies delayed each peer link by 350 ms each way, and a node that led four shards was killed. In one run each, three of them
used 45 terms and appends still failed after 60 s before the fix. With it each took one term, and every append had succeeded within 3.9 s.

- **Tests.** `SlowMembersTest.anElectionEndsThoughEveryMessageTakesLongerThanARetry` and `aHandOverAmongCongestedNodesTakesOneTerm`, with a planted bug for each rule.
- **Cost.** While a node is congested, an election whose votes are lost, or whose candidate dies after the others gave way, can take 3 s longer. Nothing changes for an election that succeeds.
