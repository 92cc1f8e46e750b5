# Elections under overload

The simulator passed thousands of seeds before either of these appeared. Its clock does not charge for CPU time, and both
faults are queues. Real processes with 4,096 shards found them within minutes.

## A backlog looked like a dead node

**How we knew.** Five nodes on a quiet 32-core machine, offered 100,000 appends a second, served about 20,000 and held
12,648, 16,702 and 14,687 elections in three 10-second runs. Pulses had their own thread and connection, so we had
assumed that this could not happen.

**Causes.** The pulses arrived, but they said "unhealthy", for two reasons:

- One turn of the loop took up to 4,096 tasks, and a task could be a whole frame. A backlog kept the loop from ticking for
  longer than the failure timeout, which is the test for a stuck loop.
- A disk counted as stuck when its oldest sync was older than the timeout. A disk that is only overloaded meets that test.

Retries then added load: after 300 ms without progress, each of 4,096 shards sent probes and asked for checkpoints.

**Fix.** A turn ends after 4 ms. A disk is stuck only if it has finished *nothing* for the timeout. A pulse also says
whether its sender is congested, and while any peer is, retries wait ten times longer. Appends in flight are bounded at a
third of what they were. The three changes went in together, so we cannot say which mattered most.

**After.** The same offered load, three runs: no election. The disk had slowed to about 450 MB/s by then, and 26,000 to
32,000 appends a second were served, with the rest refused.

## Mass elections timed each other out

**How we knew.** With CPU short (load average over 100 on 32 cores), a new cluster of 4,096 shards had no leader after
92 s. In a profile, 67% of a node's CPU was Ed25519 verification of candidates' proofs.

**Cause.** All shards campaigned at once. The answers queued behind each other's signatures for longer than a campaign
lasted, and each retry refilled the queue. The backoff lived in an object that is made anew for each term, so it never
grew. And since no entries were being written, the loop did not gather, so each signature covered few votes and the cache
of verified roots missed.

| Tried | 15 nodes on crowded cores |
|---|---|
| As it was | never formed (4,096 shards, 8 cores: 51 led after 97 s) |
| Backoff by the number of leaderless terms, alone | 118 s (2,048 shards, 4 cores) |
| That, with a window of 256 campaigns a node, pre-votes kept across retries, and gathering by statements too | 39 s (4,096 shards, 8 cores) |

One run each, on a machine with other work, so only "never" against "forms" is established. We kept the last. A win frees
a place in the window, so the pace follows the machines and needs no estimate of their speed.

**Considered, not built.** Timers scaled by a measured round trip on the data lane. One slow or lying peer would then
set every node's timers, and the window made it unnecessary.

## Leadership kept returning to a slow node

**How we knew.** `torture --scenario moves --seed 1` delays everything that two of 15 nodes hear by 2 s, while 300 shards
move and all keys rotate. The moves took 147 s, the rotation did not finish, one shard stalled for 20 s, and clients saw
2,358 errors. No promise was broken.

**Cause.** Pulses from a late node still arrive at the usual pace, so it looked healthy, and leaders handed it the shards
that prefer it. It heard of each hand-over after the others had given up on it and elected someone else, who then handed
over again. We had foreseen this loop for partial partitions and accepted it as rare.

**Options.** Call a slow link unhealthy: then a cluster whose links are all slow elects nobody, and a slow follower is never
caught up. Back off each shard's hand-overs: the slow node still leads the shards that it has. We chose to measure round
trips with the pulses. A node that finds more than three quarters of its links slow says so, gives up its shards if a
majority is better placed, and stands last.

**After.** The same scenario and seed: moves in 9.5 s, rotation in 17.1 s, no client error, longest stall 2.1 s (1.5 s with
no fault, on a machine at load average 59).

## Elections with no fault

**How we knew.** On 480 one-core boxes terms rose by 19,909 in 310 s, of which the faults explain about 4,000. We logged each
change in a node's view of its peers on 30 such boxes, and took the loop's stack whenever it was 250 ms overdue.

| Cause | Evidence | Fix |
|---|---|---|
| A node stood aside for ordinary jitter | 12 times on 30 boxes, at round trips of 15 to 31 ms. Each moves its shards twice. | The harmless delay is eight flushes: 40 ms on one core, not 10. |
| A node's first HTTPS request stopped its loop | The history's client speaks HTTP. The stacks showed classes being loaded, and the JDK's root certificates being read for a TLS context that checks none. | The start-up cache holds those classes, and the context is given no roots. Two clusters of 15 went from 15 and 12 elections to none, though their p99 still rose to seconds as its scans began. |

**Wrong guess:** that a storm could leave shards without a leader. After one, `status` on 1,000 nodes had named 8 such
shards. In the simulator, eight storms of pauses and delays, of 14 to 21 terms, left every shard ready within 984 ms.
But `status` gathers its reports over seconds, and calls a shard down if a follower's report names a leader whose own is
from before it led. That is the likely cause; the run kept no reports to prove it. `status` now asks such a shard's
members again.

## Leadership returned to a node that was swamped

**How we knew.** When 6 of 30 one-core boxes restarted under load, the p99 was 2 to 8 s for 20 s, long after the failover.
A restarted node compiles its code and catches up at once, and was handed each shard as soon as that one was level.

**Fix.** A pulse says how late its sender's loop runs: 0 to 5 ms on a warm box, and 45 to 150 ms on one that is catching up.
A shard returns only to a node that is within 2 ms, or no later than the stand-in. With 3 of 15 boxes restarted, the worst
second after the failover then had a p99 of 786 ms. That run had 48 clients a node, and the first had 192.

**Tried and removed** (`574034f`): a leader that runs late also gives its shards up. Beside a cluster without the rule, under a
scan and a removal, it had 72 elections against 42, a stall of 3.6 s against 1.2, and the same p99.
