# Slow nodes and slow followers

## Who decides that a node is slow

**Problem.** A node stopped for 50 ms in every 100 kept the shards that it led, and the p99 was 73 ms. The
[old rule](election-storms.md#leadership-kept-returning-to-a-slow-node) acted only on round trips of over 600 ms, and
could not be tightened: a round trip included up to 100 ms of waiting for the next pulse.

| Signal | Verdict |
|---|---|
| The event loop's queue | It follows the shards that a node leads. Under skewed overload they would go round the cluster. |
| A timer's lateness | A timer that fires as the process wakes falls into step with the stops. |
| Round trips with the wait taken out, and sync times, against the peers' own figures | Chosen. It does not depend on who leads, and when all are busy nobody stands out. |

The first two were rejected on paper. The first version of the third failed `whenEveryNodeIsSlowNoneHandsOver`: when all
slow down together, one node knows its own delay a pulse before it hears of the others'. The gap must now last for a
failure timeout. Simulator seed 21000299 then found a move that never ended, because its only new member was slow and so
was never handed the shard. A slow node now hands over in the ordinary way, after its appends have committed.

**After** (`7720222`). The p99 of each second from the first stop was 73, 70, 69, 70, 66, 60, 40, 12, 14 and 11 ms. So it
takes about seven seconds, of which the rationing of 820 hand-overs accounts for at least 2.5.

A node that lags now hands over eight times as fast. At `9c20780` the p99 of each second was 67, 334, 299, 28 and then 11 to
13 ms: four seconds, but with a higher peak. The load generator paused for 269 ms in that run, so we do not know how much of the peak
is the burst of elections.

## A slow follower

Three runs missed the limit beside a follower that is stopped half of the time, and none showed that follower to be the cause.
[A fourth](runs-on-one-machine.md#faults-and-overload) held it.

| Commit | The p99 of each second, ms | Also in that run |
|---|---|---|
| `7b28b84` | 23, 30, 13, 13, 35, 16, 14, 19, 13, 15 | A young cluster: each node paused for 20 to 24 ms to collect. |
| `9c20780` | 12, 15, 123, 12, 11, 12, 11, 16, 13, 11 | An older one, with pauses of 8 to 13 ms. The load generator paused once, for 105 ms. |
| `e6f81a0` | 1,024 falling to 97; 11% refused | The cores waited 147 s for their host in those ten seconds. |

## Reads

A fifth of reads would still go to the slow node. The client now draws a second replica when the first has reads waiting.
At 25,000 a second the p99 of reads was 4.5 ms; at 1,000, on a busy machine, it stayed at 48 ms, since few reads are ever
waiting. With a slow disk the p99.9 was 720 ms: that replica falls ever further behind, and looked idle again each time
that the client gave up on a read, after 700 ms.

| Design | p99.9 of reads beside a slow disk | |
|---|---|---|
| The less busy of two replicas | 725 ms | |
| Also avoid, for 5 s, a replica that let a read go overdue (`ab6e2b6`) | not measured | Each trial still costs some reads 700 ms. |
| Ask a second replica after 5 ms, and avoid the first until it answers (`7b28b84`) | 8.6 ms | Chosen. |

A second request is extra load just when a cluster is slow. So the wait is at least four times the recent average, which at
most a quarter of reads can exceed, and long pages are never asked for twice.

## A hung disk refused appends for good

The first run under load had a stall of 219 ms and 21,635 appends refused as `overloaded` in five seconds. The node's
queue of writes was full, so it read no more frames, never learnt who led, and gave an answer that clients do not retry.
The simulator's script had checked only that other leaders were elected. A full node whose disk has stopped now answers
`unavailable`, and the next run refused nothing.
