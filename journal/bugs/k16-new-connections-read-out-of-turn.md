# K16: a tenant that kept connecting failed its neighbours' calls (fixed in part)

- **Found by.** `bench/press`, which a model traced on six cores that the nodes, the neighbour and the hog shared.
- **How it showed.** Of 15 scenarios, `unread` failed the neighbour's calls: node 1 answered no ping for 3 s. Those with the longest waits either have large events, or close thousands of connections.
- **Cause.** `LoopShare` made a connection wait for its caller's turn only after it had been read. So each new connection had a read out of turn, for its handshake and again for its first requests. The longer a round, the more were new in the next.
- **Fix.** A connection whose caller is behind starts by waiting.
- **Measured,** once each, with node 1 on two cores, the other five on two more, and the neighbour at a tenth of its rate on its own core. The table has the p99 of its appends, none of which failed.

| | `idle` | `unread` | `http-pages` |
|---|---|---|---|
| Before | 92 ms | 2,574 ms | 249 ms |
| After | 111 ms | 603 ms | 77 ms |

- **At its full rate** the neighbour's calls still fail beside `unread` on those cores, and in one run with the fix also beside `http-pages`. There they also time out while it warms up with no hog, so that run cannot tell unfairness from a lack of cores.
- **Still open.** Each host has a slice of its own until it shows a key, so a tenant with eight hosts has nine.
  One slice for all strangers was not tried: clients' lease questions show no key, and would share it.
- **Mended later.** [Idle connections that wake together](j73-idle-connections-wake-together.md).
- **Test.** `LoopShareTest.aCallerThatIsBehindGetsNoReadOutOfTurnByConnectingAgain`.
- **Cost.** One lookup for each new connection.
