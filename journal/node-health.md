# One verdict on a node, and leadership that follows it

## The problem

Each fault had gained a judgement of its own: five flags in a heartbeat, two backoffs, five thresholds for a slow disk, and eight
predicates from which each leader worked out by itself whether to go. None saw a machine that is short of CPU. On 60 one-core boxes,
ten made 60% of the slow appends, with ordinary round trips, little idle time and much stolen. And when five nodes were frozen
together for 1.5 s, each woke to find its own loop and disk overdue, called itself unhealthy, and 771 elections followed.

Now a node reaches [one verdict](../docs/reference/health.md) with one backoff, and one `Balancer` orders every hand-over.

## Method

*Small* is a set of five one-core virtual machines with 35 shards, 2,083 appends a second by skewed tenants, a read of each, and 24
client connections to each node. *Large* is five four-core ones with 4,096 shards and 15,000 a second. The hosts were shared: a box lost
0 to 22% of its time, and the same build's p99 varied threefold. So each design was switched on and off by the clock, in the same
processes. A p99 is the median second's, in ms.

## Spreading leadership by room

| Small, 60 s spells less their first 10 | Relief on | Off |
|---|---|---|
| Set A | 42, 48, 35 | 55, 55, 73 |
| Set B | 38, 29, 25 | 62, 76, 32 |

Neither set had an election in those six minutes, though some boxes were under 10% idle. They had 93 and 85 hand-overs, up to half of
them because each spell of "off" sent the shards home.

**The first design flapped** (`a4ef18b`): about 500 hand-overs in three minutes in each set, with a few faults. It averaged room over 2 s, and
moved a shard whenever a peer would still have 4 points more. It passed in the simulator, whose noise was white. On real boxes stolen time
comes and goes for tens of seconds: a node's distance from its peers had a deviation of 9 to 26 points over 2 s, and still 6 to 21 over 8 s.
And the backoff kept calling a node busy, so that it went on shedding for every small gap. Now:

- Room is averaged over 8 s. A node sheds only while it is 12 points under its peers' median, and only to one at or above that.
- A slow average would not show a hand-over for seconds. Each giver first kept its own account of what it had given, but four
  stand-ins then all gave to a returning node at once. So the node that gains or loses a shard corrects its own average, and givers
  plan at random times.
- The cost of a shard is the node's busy time, divided by the entries that it stores and leads. It needs no figure for the machine.

A box that leads nothing can still be full: one had 10% idle and 19% stolen as a follower. Only a cheaper follower helps there.

**Wrong guess: that a busy member should come last in a failover.** In Large that left two members to win 1,200 elections. The others'
turns came, votes split, and the slowest append took 1,688 ms. With busy members in their usual place it took 807, against 1,376 for
the release before. One run each.

## Reads

With 24 connections or more, few reads are waiting on any one, so their count shows nothing. The client now also keeps each node's
usual time for a token read. In Small, beside a process that took a quarter of one box, in spells of 10 s, the reads' p99 was 13 against 17.
With no such neighbour it was 18 either way. Appends gained nothing in either case: 72 against 69, and 64 against 56.
A node's room in each lease would be a cleaner signal, but it needs a new field, and would miss a slow disk or link.

## Pauses

A timer on the heartbeats' thread fires every 20 ms, and a second clock stops for as long as it is over 10 ms late. Silence, a stuck loop
and a stuck disk are all timed on that clock, which replaced a grace after a pause that covered only the first. The five frozen nodes
now have no election. Trust must not use that clock: a node that is cut off, and paused most of the time, would go on renewing it.

The same clock shows a node that is stopped for 50 ms in every 100. [Round trips](few-leaders.md#failover) took over a second for that, or fell into step with the
stops; the verdict now came after 0.5 to 0.6 s in each of six runs. We had [rejected a timer](slow-nodes.md) on paper, but one that is shorter than the stops cannot fall into
step. At first pauses of 20 ms counted, and a healthy node in Large moved 1,000 shards twice. They now count from 40.

## Failover

A small node used to wait the whole 600 ms for a silent peer. Every node now waits 400, or 600 if the peer has no room or has lately been late.
These are the slowest append in ms, which is a little more than the stall. With no fault, that of a second was 30 to 150. No call failed in this build.

| Fault | Target | Small: before | Now | Large: before | Now |
|---|---|---|---|---|---|
| Killed | 150 | 148, 220, 223, 296, 305 | 91, 211, 299 | 1,376 | 807 |
| Frozen | 600 | 716, 802, 876, 884, 892 | 618, 856 | 1,204 | 750, 975 |
| Cut off from its peers | 600 | 712, 798, 876 | 602, 708, 839 | 659 | 561, 1,040 |
| Its disk hangs | 600 | 211 | not measured on a leader | 315 | 113, 125, with 117 shards led |
| Stopped half of the time: p99 of the first three seconds | 25 after 1 s | 212, 87, 131; 210, 190, 124 | 168, 130, 42; 270, 73, 56 | 193, 301, 69 | 195, 75, 76; 518, 278, 72 |

**Only the hung disk meets its target, and no run held 25 ms even with no fault.** On Large the boxes were 55 to 75% busy, and a node that had
been given more shards by the balancer had more to fail over. After a kill, the time goes to 800 to 1,400 elections on such boxes. On Small we
did not trace how the 200 to 450 ms beyond the silence divide between the longer wait, the election and the clients' search.

**Tried and left out: shorter flushes during a change of leader.** A hand-over is about eight flushes in a row, at 5 ms each on one core. We cut
the pause to 1 ms for up to 40 ms. With a forced hand-over every 2 s at 700 appends a second, the quartiles of those seconds' slowest appends
were 21, 26 and 37 ms, against 23, 32 and 42; in the seconds between, 18, 26 and 36 against 18, 22 and 36. So a hand-over costs about 10 ms
already, and the gain was within the noise. The runs at 618, 839 and 211 ms above had it.

**Rejected on paper:** a hand-over without pre-votes, since a term's proof begins with them; and resigning before the last entries have
committed, which would make their outcomes unknown.

## Heartbeats

The verdict and the room need new fields, so links agree on `hawser-peer/3`. To a node of the release before, the verdict goes as
its five flags. Such a node would hand back whatever a busy peer shed, so a node that has one among its peers is never busy.
