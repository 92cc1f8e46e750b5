# Leaders are judged by what their callers get

## The problem

A node judged itself by its heartbeats' round trips, its syncs, its pauses, the lateness of its timers and its idle time, each with
[a verdict of its own](node-health.md). None of them is what a caller waits for.

- A leader that lost 15% of its packets to its peers kept its shards, and the p99 was 0.3 to 2 s. A heartbeat is small, and one that is lost
  arrives with the next, whose round trip is then short.
- A node that was stopped for 25 ms in every 85 kept its shards too. Pauses counted only from 40 ms, because shorter ones had moved healthy nodes' shards.
- On 450 machines, 794 of 3,072 shards changed leader in a minute with no fault. We infer that this was the balancing by idle time, the only rule that needs no fault.
- Beside links that were held for 7 s, a pause of 0.8 s made 546 elections and a stall of 3.8 s. A successor needed a voter that had yet to hear the resignation.

[The manual](../docs/reference/health.md) describes what replaced them. Five verdicts became one, and the forecast of idle time is gone. The code did not
shrink: timing commits, trying links and preferring zones add about 300 lines more than were removed.

## Method

Five nodes in network namespaces, their load generator and any delaying links shared four cores of a busy machine, and its disk. There were 32 shards and 500
appends of 2 KB a second, each read back. With no fault a second's p99 was 6 to 35 ms, so differences of under 15 ms mean nothing. Each figure is one run.
"Before" is `dd38d47e`.

## Half-broken leaders

| Fault at one node | Before: each second's p99, ms | After: the first three seconds |
|---|---|---|
| Stopped for 25 ms in every 85 | 29 to 42 throughout | 36, 9, 7; and 35, 12, 9 |
| Stopped for 50 ms in every 100 | 78, 18, 14 | 69, 16, 13 |
| 15% of its packets to peers are lost | 309 to 1,958 throughout | 217, 27, 16; and 432, 211, 18 |
| 30% are lost | not run | 983, 113, 14 (first design) |
| Its packets of over 1,400 bytes are lost | not run | 963, 22, 30 (first design) |
| Syncs take 30 ms longer on all five | not run | no hand-over (first design) |

## What each rule gains

Each was taken out by itself in the simulator, and is now a planted bug.

| Without | What happens |
|---|---|
| The leader's own commits | Its slowest append takes 10 s, not under 1.5. |
| The trial with padding | A node that leads nothing looks quick, gets its shards back, and callers wait 1.6 s again. |
| Ignoring a slow leader's late frames | Its resignation waits behind its backlog: 2.7 s, not under 1.5. |
| The sealed resignation, shown by the successor | Beside links of 4 s, a pause of 1.5 s costs 4.3 s, not under 2. |
| Syncs in the delay that an idle node offers | Where all disks are slow, the only busy leader is blamed: 20 and 32 moves in 10 s. |
| The discount for a leader's own load | A heavy shard goes round the cluster: 8 moves in 2 s. |
| The median of the peers | One member that is or claims to be quick causes 12 moves in 10 s. |
| Timing to the first ack while every member is needed | With two of five down, one that cannot send delays all commits alike, and keeps its shards. |
| Waiting to resign while the leader's vote is needed | Its successor has the shorter log, and is never elected. |

## Wrong guess: that a slow leader should give up everything

The first design (`ca813032`) did. With regions 30 and 70 ms apart and 1% loss, every leader's TCP flows were near their limit. The far node gave up
its shards, rightly. Then each of the others had a bad second, gave up all of its own, and pushed the next over. 938 of 14,960 appends failed, in 56 hand-overs.

Now a node sheds in steps, small ones unless its peers are prompt, and stops when its queue drains. The first steps move nothing, since a hiccup
fills many samples where all delays are long. Two runs then had no failure, in 8 and 12 hand-overs.

**Three later runs of that fault had 1 to 7% of the appends refused as overloaded.** The far node kept its shards, and was called slow in at most one. The queue was in
[the client's own connection](long-links.md#a-clients-connection-that-was-once-short), which is now replaced. A node cannot time the wait there. Counting its queue in its own delay changed nothing, and was dropped.

The same happened with links of 100 Mbit/s and twice their capacity offered. The two nodes that shared the callers' uplink had the longest commits.

| Design | Served a second | Elections |
|---|---|---|
| Before | 814 | 0 |
| All at once | 362, 374 | 15, 22 |
| In steps, with a queue counted in what a peer offers | 499 | 7 |
| Also: commits do not count while a leader carries its share (kept) | 758 | 1 |
| Also: that excuse outlasts a dip by up to 3 s (dropped) | 473 | 1 |
| No node is ever slow | 603 | 0 |

The last three differ by less than the noise, and each moved at most two shards. **The target of no election under overload is missed on such links.**

## A pause beside held links

With 1,365 shards and 200 appends a second, the longest stall fell from 3.8 s to 1.1 and 1.5 s, and the elections from 546 to 11 and 3. It was 1.8 s during a rotation.
The paused node's two neighbours lose their quick majorities, hand over and take their shards back, so there are about 1,090 hand-overs instead.

A majority's round trip is taken for each set of voters. A median over all links called a node slow though two quick neighbours made its majority.
A successor is still chosen by one delay for the whole node, so it may lack a quick majority for a shard whose voters differ from most of its others'.

With two of five members down, a leader that was held to 5 Mbit/s still cost 6 to 12% of the appends before its shards had moved. Its vote is needed, so it must first send its whole backlog.

## A leader that gets no large packet

It has no appends to be slow with. Where all nodes lead, their entries block its links, which are then closed. With a preferred zone most peers send it only acks,
and 15 and 29% of appends failed. A follower now sends one large message to a busy leader that goes quiet: none failed, and the stall was 2.8 s. A leader that was idle
when the fault began is [found by a probe in turn](bugs/j63-idle-leader-behind-a-wrong-mtu.md).

## Balancing by idle time

It is gone, although it had [cut the p99](node-health.md#spreading-leadership-by-room) by a quarter to a half on shared one-core hosts. A node that is short of CPU now sheds only once
its appends are two and a half times slower than its peers'. **We did not repeat the runs on such hosts, or the one on 450 machines.**

On a quiet 32-core machine, five nodes had one core each, beside neighbours that took up to 44% of it for 5 to 20 s at a time. At 4,000 appends a second the p99 was 17.0, 16.2 and 15.9 ms before, and
16.5, 16.5 and 16.9 after. Neither build moved a shard, so that load shows only that the measuring costs nothing visible.

## Failover

It was not changed, but for one rule: a refused candidate no longer waits for a vote that cannot count. That had made a simulated failover take 700 ms. These are the slowest appends, in ms.

| | Target | 32 shards: before | After | 4,096 shards, 300 a second: before | After |
|---|---|---|---|---|---|
| Killed | 150 | 87, 61 | 65 | 498, 338 | 485, 524 |
| Frozen | 600 | 434 | 371 | 840 | 1,057 |
| Cut off | 600 | 446 | 418 | 872 | 807 |

With 4,096 shards the targets are missed in both builds. Each fault takes 250 to 690 ms more than with 32 shards, for 819 elections instead of 7, on four cores that five nodes and their load leave 11 to 30% idle. That fits the
[rate of elections](split-votes.md#on-one-core-boxes) measured before. We did not profile it again.

## Regions

`cluster prefer-leaders` sorts a shard's members by zone, for elections and hand-overs alike. A preferred node adds the round trip to a peer elsewhere to that peer's delay, since its callers
would have to make it. Otherwise distance alone would undo the operator's order. [The manual](../docs/operating/regions.md#what-it-costs) has the figures.

The client drew two replicas at random for a read, and with two near ones of five both are far three times in ten. It now leaves out those whose quickest recent answer is over 5 ms later than another's usual one. The reads' p99 fell from 73 and 75 ms to 11 and 14.
A replica that is behind on only some shards is not avoided: beside the held links a read's median is about 420 ms in both builds.

| Rejected on paper | Why |
|---|---|
| A new version of the heartbeat | The old one has room for the delay. Below level 4 commits are left out, so that both releases compare like with like. |
| Handing one shard back as a test | Its callers pay for each test, and one shard's load does not fill a thin link. |
| A setting for the client's zone | Every caller would have to be given it, and measuring also finds a near replica that is slow. |
