# Few leaders, and quicker failover

## One leader against several

**Problem.** A quorum hides a slow follower, but if all five members lead, every slow machine is some shard's leader. A bare
data path on five one-core boxes had a p99 of 12 ms with one leader and 18 to 43 with five. We expected the same of Hawser.

**Built** (`a8d9717`). Each heartbeat says how many leaders its sender wants, and a set uses the largest number. The leaders are
the first by a hash of the node id, and `LeaderOrder` puts them first for elections and hand-overs alike. A node's number comes
from all that it stores, which does not depend on who leads, so a hand-over cannot change it. All of this steers timers: a
member that lies about it moves shards between honest nodes, each at most once in three seconds.

A lone leader has no acks to carry, so it sends before it syncs, and its followers sync on arrival (`Linger`).

| Rejected on paper | Why |
|---|---|
| The first *k* prompt members | When one of two leaders fails, the other's shards are dealt again too. A fixed order with spares moves only the failed leader's. |
| A hash of the set and the node | A repair splits a set into several that share four members, and each would have had a leader of its own. |
| Ranking by measured round trips | The leader's own work lengthens them, so leadership would go round the set. |

**Method.** Sets of five one-core boxes, 35 shards, a read of each append, 120 client connections to each node. A build that
switched design by the clock ran them in turn on the same warm processes, for 15 to 20 s each, of which the first 5 are left out. A
cell is the median second's p50 / p99 in ms, with one figure for each turn. The host took up to 30% of a busy box's time.

| Appends a second | Set | Five leaders | One, old cadence | One, new cadence |
|---|---|---|---|---|
| 400 | A | 9.5 / 18; 9.5 / 17 | 9.4 / 15 | **7.8 / 14** |
| 400 | B | 9.8 / 17; 9.7 / 17 | 9.8 / 16 | **7.3 / 13** |
| 1,000 | A | 10 / 28; 10 / 20 | 10 / 16; 10 / 17 | **7.4 / 14; 6.6 / 13** |
| 1,000 | B | 11 / 25; 12 / 68 | 11 / 26; 11 / 33 | **8.5 / 19; 9.5 / 38** |

At 1,000 a second an append took 1,315 to 1,597 µs of the nodes' CPU with five leaders, and 1,006 to 1,151 with one. The cadence alone is
worth 2 to 3 ms at the median. These are the last turns at 2,083 a second, Harbor Row's load; in earlier ones the code was still being compiled.

| Set | Five | Three | Two | One | The lone leader's box |
|---|---|---|---|---|---|
| C | 13 / 134 | 13 / 57 | 11 / 19 | **10 / 18** | 62% busy |
| D | 12 / 287 | 12 / 90 | 15 / 146 | 536 / 1,122 | full, a quarter of it the host's |
| E | 13 / 64 | | | 19 / 75, and 94 / 426 before | 85 to 97% |
| F | 21 / 130 | | | 116 / 590 | full |
| E, 12 connections | 12 / 60; 13 / 68 | | 13 / 65; 21 / 92 | 15 / 53 to 29 / 96 | 89 to 97% |
| F, 12 connections | 16 / 111; 16 / 76 | | 23 / 100; 23 / 110 | 31 / 88 to 53 / 135 | 97 to 99% |

**Wrong guess:** that a lone leader has room at that load. Its process took only 30% of the core. The rest went to the
kernel, the tunnel and the host, for the clients' packets and four copies of every entry. So one leader held the limit in most seconds
on a quick box, and on three boxes out of four did no better than five leaders, or far worse. A busy loop beside it gave a p99 of
seconds, against 224 ms and 2.5 s with five. The bare path was to run on the same boxes as a control; our script started its load too soon.

**Chosen.** Every member leads by default, and `leader-rate` turns the other design on. A default that began with one leader would also meet
every burst with a fraction of the set's capacity for three seconds.

**Not solved: finding the quickest member.** Set C shows what it is worth. But the heartbeats of D's full leader showed round
trips of 4 ms, like its followers', while its appends took 500. The next thing to try is the share of time for which a node's
core is idle or withheld, read from the operating system, and a leader that asks for more leaders when its own appends are late.

## Failover

**Method.** Five four-core boxes, 4,096 shards, 15,000 appends a second with reads, a new cluster for each run. After 35 s of load one
node was stopped for 50 ms in every 100, then another was frozen for 3 s, and then a third was killed. Two runs of each design, in pairs on three sets of boxes.

| | Before | Hand-overs all at once (`a8d9717`) | Rationed (kept) |
|---|---|---|---|
| Freeze: longest stall, ms | 852, 864 | 681, 707 | 597, 613 |
| The frozen node returns: slowest append, ms | 383, 395 | 221, 224 | 88, 146 |
| Slow leader: seconds with a p99 over 50 ms | 4, 3 | 3, 2 | 2, 3 |
| Slow leader: the worst of those p99s, ms | 190, 166 | 377, 307 | 204, 196 |
| Kill: slowest append, ms | 369, 322 | 414, 358 | 299, 338 |

Nothing was refused, and each run had only the elections that its faults explain. The last two columns run the same code in a freeze or a
kill, so those rows show the noise. The targets of 150 ms for a kill and 1 s for a slow leader are missed, and 600 ms for a freeze is not held.

**Where the time goes,** from the nodes' logs of one run. After a kill, peers saw the sockets close in 80 to 100 ms, and had won all 820
elections 85 to 130 ms later. The slowest append then took about 100 ms more, for the terms' first entries and the clients' backlog. After a freeze,
peers gave the node up in about 330 ms, and won in 120 more. Those elections already share their flushes and signatures, and each of their three rounds is needed by a
proof, so we left them alone.

- **Silence** is given two thirds of the failure timeout, which is four heartbeats, and the loop ticks quickly as that nears. A
  stuck disk keeps the whole timeout, since it delays no commit. So does a small node, whose heartbeats share its one core.
- **A returning node** was handed shards that were "near" by the count of entries, but still queued in its catch-up. By the code, each such
  hand-over blocked its shard for the 300 ms that it waits. It must now be receiving the shard's entries as they are sealed, and have no work queueing.
- **A slow leader** was noticed when 8 of 32 round trips were slow. We first tried 3 of 12. That noticed in 1.1 s, but a healthy node then also
  stood aside just after another's kill or return, in two runs of four, which moved 820 shards or more twice. Now the newest 12 count for half, and heartbeats that one pause held up count once.
- **All of a slow leader's hand-overs in one batch** ended no sooner than 128 at a time, and nearly doubled the peak.
