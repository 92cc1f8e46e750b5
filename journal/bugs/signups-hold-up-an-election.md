# A restarted shard elected no leader while signups went on

- **Found by.** A model tester, whose part was the core. The second cause was found by a model's reading.
- **How it showed.** With links of 25 to 40 ms and 18 to 45 signups a second, a shard whose members had all restarted stayed down until the signups ended.
  It takes a directory whose members are close to each other: on slow links of its own it grows too slowly. Nothing showed in the simulator until only the shard's links were slowed.
- **Causes.** Two rules asked a node to be level with a directory that had always moved on.
  1. A voter refused an unrecovered candidate that had less of the directory than it had itself when the request arrived.
  2. Few voters listened until no peer's heartbeat was ahead, at one instant.
- **What they protect.** The winner names the version that restarted members must reach before they answer, so an old disk must not win without a revocation. A candidate's electors and witnesses come from
  its directory, so it must know the shard's moves and retired keys. The listening keeps old copies from electing beside a peer that knows better.
- **Fix.**
  1. A voter asks for the latest change to the shard's keys and moves, as before. Of the rest it asks for what it had when that candidate first asked, since any member last started (`DirectoryBar`).
     Pre-votes were already kept between a candidate's tries, so no rule ever held at one instant.
  2. A peer that is ahead is no objection if this node holds what that peer had within the last three failure timeouts, and after the listening ended (`DirectoryChase`).
- **Not chosen.** Asking only for keys and moves, which lets a revoked credential back. Keeping the request until the candidate's heartbeat shows the version: that heartbeat may be from before its disk was put back.

| Seconds until the shard serves, beside signups | Before | After |
|---|---|---|
| Simulator, five members, up to 30 ms more at each, 45 signups a second | over 20 | 1.4 |
| Simulator, three members, up to 200 ms more at each, 45 a second | 17.3 with only the first fix | under 8 |
| Ten real nodes on four cores, 120 ms each way, 9 to 15 a second; two restarts, which include starting five JVMs | 37.5, and over 50 | 13.5 and 12.3 |

With 40 ms the real nodes managed only 13 signups a second, and did not show it.

- **Tests.** `BusyDirectoryTest`, with the planted `vote-for-the-present-directory` and `listen-until-level`. For what is kept: `vote-for-an-old-directory` and `bar-outlives-a-restart`.
- **Cost.** None on the path of appends or reads, and no message changed. A voter of the release before still refuses as it did.
- **Limit.** A node that falls ever further behind on the directory still does not serve. In the simulator that took 100 signups a second and up to 200 ms more at each member.
