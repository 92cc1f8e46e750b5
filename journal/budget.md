# One budget for background work

On 60 one-core boxes at the customer's load, one removal and 30 moves cost `48d06e0` 243,000 appends, and stalled a shard for 59 s.
[Pacing](moves.md) had been tuned four times. [The manual](../docs/internals/background-work.md) describes what replaced it.

## The stall

Ten one-core boxes showed the same: 68 shards, 4,166 appends a second, each read back, and ten shards of 20 to 40 MB moving to the other
five boxes. In two runs 69,000 and 41,000 calls failed, with stalls of 29 and 23 s, in moves of 39 and 40 s.

| Seen | So |
|---|---|
| `status` found every shard led and taking writes, all through the stall. | It is no fault of consensus. |
| `ss` showed 1 to 3.6 MB unread in each node's client sockets for as long as it copied, against under 30 KB before. The peers' sockets held up to 9 MB. | Requests queued outside the node, where admission cannot see or refuse them. |
| The median append took up to 7.7 s. The stalls were 59 s of a 69 s move, and 29 of 39. | Once that queue is longer than the caller's 10 s, every request has expired when it is served, until the copy ends. |

By reading: one thread serves both kinds of socket. In each round a caller gets 1 ms, and a peer's link as long as its frames take, which for a
megabyte of history was 50 ms. The window that should have bounded those frames forgot each probe after 300 ms, so it opened just when the receiver
was slow. The simulator cannot show this, since its work takes no time.

Our wrong guesses were a lagging member in a joint quorum, and a starved lane. The first was possible, since 256 entries counted as near
however late their acks, and now has a rule and a script. We did not see it on the boxes.

## Options

| | Why, or why not |
|---|---|
| A rate in bytes | No one rate suits both a box with no idle time and an idle server. |
| A low priority for the threads | The receiver's work is on the thread that serves clients. |
| The receiver's idle time in its heartbeats | Its senders would each take all of it, and it could not put one before another. |
| **Time, paid after each slice, with credits from the receiver** | Chosen. No cost need be known, and what the clocks miss lowers the idle time that fills the budget. |

It replaced the spacing of new copies and its yielding to late appends, the probes' window, `IndexPace`, and compaction's bytes for each tick.
The scrub keeps its rate, which says how often the log is checked. Hand-overs and configuration changes keep their spacing.

## Each step

The same ten boxes, one run each unless two figures are given. At second 90 one box also restarts with an empty disk. The boxes had 0 to 40% idle
and up to 20% stolen, and the quiet p99 was 36 to 112 ms, so only large differences count. For each box this is twice the moves of the 60-box script,
and of shards twice as busy.

| Build | Calls failed | Stall, s | p99 in the moves' first minute, ms | The moves |
|---|---|---|---|---|
| `48d06e0` | 69,000; 41,000 | 29; 23 | 9,900 | 39 s; 40 s |
| The budget (`e5a95d4`) | 0 | 0.8 | 120 to 400 | **lost** 6,000 entries a second |
| And runs, fewer acks, the store's jobs, and growth free within one slice | 0 | 0.9 | 90 to 145 | lost 3,000 a second |
| And CPU time as the price, and growth carried over | 0 | 0.8 | 130 to 625 | gained 4,000 a second |
| And shared reads | 0 | 1.0 | 100 to 330 | gained 4,500 a second; the sender's cost fell from 18 to 37 ms for each MB to 7 to 18 |

**A least share does not make work end.** That was our main mistake. Five learners of a shard with 140 appends a second need 700 entries a second just to
stand still, and 4% bought 100. So what only keeps pace is free. The first version of that forgot any growth beyond one slice, and still lost ground;
the simulator's script failed in the same way.

**Wall time was the wrong price.** A slice took about 15 ms of it, nearly all other threads' turns and cold reads, and under 3 ms of CPU.

Not measured alone: leaving a copying learner out of the acks, which by count saves 25 packets for each flush of a shard that moves to five new
nodes; and pacing the store's jobs.

## The least shares

They began at 4% for a move and 6% for a rebuild. One run each, with five moves of ordinary shards, which is the 60-box script's number for each box.
Each figure for the p99 is the median of ten seconds.

| Shares | Five moves | Rebuilding 34 replicas | p99 when quiet; moving; rebuilding, ms | Stall, ms | Calls failed |
|---|---|---|---|---|---|
| 4 and 6% (`01617c0`) | 51 s | half done after 75 s | 39 to 60; 88 to 139; 46 to 110 | 770 | 0 |
| **8 and 12%** | 37 s | under 70 s | 28 to 36; 68 to 103; 31 to 93 | 418 | 0 |

The larger shares end sooner, and we could see no price. **Both miss a p99 within 1.5 times the quiet one:** it is two to three times. The likely causes
are the sender's cold reads, whose kernel time no thread's clock sees, and the ten members of a moving shard. We did not separate them.

Fifteen nodes on a plain core each, at 12,500 appends a second, with a removal and eight moves (`4c39fc47`, the smaller shares, two runs): no call
failed, and the stalls were 285 and 369 ms. The p99 went from 11 ms to about 20, with three and two single seconds of 50 to 177 ms, as each change began.
The limit was two such seconds, so one run missed. At `48d06e0` the p99 was 1.5 s and 1,563 calls failed.

## Torture's moves on eight cores

It still failed at its default rate of 2,000 a second. The machine has no idle time before any fault. One run each, seed 5.

| Found | Change |
|---|---|
| Fifteen optimising compilers took 2 to 3.8 of the 8 cores, for minutes. | A local cluster with over eight nodes, and more processes than cores, leaves that compiler out. At 1,000 a second the run failed with it, and passed without, with a stall of 26 s. With it, 500 a second failed too. Without it, 1,500 failed. |
| The proxies shared their virtual threads with the load, and leaders resigned within 4 s of its start. | Peers' connections have their own threads. Without that compiler, leaders then lasted until the rotation. |
| Probes of client ports were late in the same way, and nodes handed shards over. | Own threads for those too (`32f9b3b`) were worse: new clients could not connect. Taken out. More carrier threads, and a bound on HTTPS connections, did not help. |
| Each record of finished moves takes two directory versions, with its certificate, and one was made every 300 ms. Over 35 s of paced moves that is about 230. | At most one in 1.2 s. The run that passed ended at version 137, tenants and rotation included. |

[A later entry](a-crowded-machine.md) traces the rest.
