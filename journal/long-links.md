# Filling a long or lossy link

Five nodes, the emulated links and the load shared four cores of a busy machine. Each figure is one run.

## Loss

With regions 30 and 70 ms apart and 0.1% loss, 10,738 of 60,146 appends were refused at 3,000 a second. By Mathis's formula, a connection that
takes each loss for congestion carries 0.8 MB/s there. Each leader needs 1.3 MB/s to each peer, and the client as much to each leader.

| Option | Result |
|---|---|
| Several connections to each peer | Not built. It needs a new protocol that puts frames back in order, for clients too, and eight would still carry only 6 MB/s. |
| BBR everywhere | Not built. It pauses every ten seconds to measure the path, and the next two rows show what else it costs. |
| BBR once a long path has resent a packet and filled its window | None refused. But when a short path became long, with no loss, 9,985 of 71,813 were. TCP resends a few packets in vain then, and BBR starts from the kernel's old quickest trip: its windows were about 24 packets, and the refusals lasted for 12 s. |
| On such a path, only after several losses | That case passed. But on a link that a flood had filled, the neighbours' p99 rose from 176 to 405 ms. |
| Only losses that come with no queue count; three are needed | 179 ms. But 1,431 were refused as the loss began, and 12,183 failed on a lossy path that had once been short. |
| **One such loss is enough, and a peer link that was once short is first replaced** (`LossWatch`) | Chosen. None of 60,140 refused, with a p99 of 240 ms against 225 without loss. None on the path that had been short. 165 ms beside the flood. |

It needs the kernel's `tcp_bbr` module. Where BBR is the system's default, a path that grows longer should starve for ten seconds as in the third row; we have not measured that.

### A client's connection that was once short

At first only peer links were replaced, for fear that a client's appends would overtake each other. But appends that are in flight together have no promised order, and
a renewal of keys already reorders them. The cost showed when short paths became 30 and 70 ms long and lost 1% of packets, under 500 appends of 2 KB a second.

We sampled `ss -ti`, and printed each review of `AppendBacklog`. The far node's peer links had moved to BBR, and it rightly kept its seven shards. The client's connection to it stayed on
CUBIC, with a window of 8 to 20 packets. That carried about 220 KB/s, where about 250 were needed. The backlog grew for two seconds, and the client's own shedding made all 146 refusals.
With so small a gap, chance probably decided whether a run failed.

Clients and peers now ask the same question, `Framed.needsReplacing`. The client's connection was on BBR within seven seconds of the change.

| | Refused, of 15,000 | The appends' p99, ms |
|---|---|---|
| Before, in two runs | 146; 396 | 1,802; none, since over 1% failed |
| Before, with the far node dead | 0 | 254 |
| After, in four runs | 0 in each | 606; 401; 606; 461 |

Only the end that dials replaces a connection, and it sees only its own losses. So a client that mostly reads, or uses HTTPS, still gets its replies by CUBIC until
the node's kernel has forgotten the short trip, within five minutes. We have not measured that.

## Copies

A new node copied up to 750 MB of 8 KB events over 1 Gbit/s. `SliceWindow` adds to the three slices in flight as many as were credited within the quickest trip.
So the window follows rate times round trip, and the queue ahead of live entries stays at three. We told the nodes that they had more cores, to raise their budgets.

| MB/s, of 125 | Before | After |
|---|---|---|
| 70 ms, no callers | 125 | 124 |
| 70 ms, 500 appends a second, nodes of 2 cores | 34 | 34 |
| The same with 4; with 12 | not run; 64 | 65; 57 |
| 70 ms, 20 appends a second, 8 cores | 77 | 59 |
| 70 ms, one leader, 8 cores | 19 | 21 |
| 200 ms, 100 appends a second, 8 cores | 53, then 30 | 66 |

**At 70 ms the window showed no gain, and beside callers the copy does not reach 80% of the link.** We had guessed that the window was the limit. The
[budget](budget.md) fits better: the receiver logs 6 ns for each byte, and a least share of 12% of two cores is 40 MB/s, and of four 80. With more, the four real cores were 60 to 90% busy, and
senders with so little room [pace learners](pacing-to-a-deadline.md). The window's gain by itself shows at 200 ms and in `BudgetTest`. Machines of their own have not been tried.
