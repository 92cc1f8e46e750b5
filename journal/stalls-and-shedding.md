# Stalls on full boxes, and overload shed by the client

**Problem.** On [sixty boxes](sixty-boxes.md) a shard stalled for 1.2 to 2.6 s, against a limit of 1. Under twice their capacity,
nodes [refused late](several-cores.md#overload), and once had 237 elections.

**Result.** Overload is now mostly refused at once, and ends cleanly. **The stall is not within 1 s,** and most failover targets are still missed.

## Method

*Small* is five one-core boxes with 35 shards, and 2,083 appends a second with reads from 120 connections. *Large* is five four-core ones with 4,096 shards and
15,000 a second. A figure is the slowest append, in ms, which is more than the stall. A row is one run, on shared hosts. The changes went in by groups, so few gains are known by themselves.

## A box that is overrun

When its host slows a box by half, the tunnel and the interrupts take their part first, and the node's thread gets the fifth that is left. An average of room over 8 s took 6 s to show that.
We copied it with a process of higher priority that takes 55, 65 or 48% of one box for 8 s.

| Small | 55% | 65% | 48% |
|---|---|---|---|
| Before | 5,144 | 1,163 | 1,269 |
| Room falls at once when the core is full and two timers run late | 2,326 | 1,310 | 831 |
| And a slow append is also sent to another member; two runs | 565; 166 | 1,867; 2,949 | 937; 354 |
| And threads share leaders, and an overrun node sheds to any member with room; two runs | 765; 2,260 | 2,768; 4,177 | 1,400; 856 |
| And it resigns after 300 ms even with entries under way; three runs | 1,105; 647; 1,105 | 1,589; 1,851; 3,522 | 2,293; 1,253; 262 |

**Only the first column shows a gain,** against a single run. At 65% every later run is worse than that one. The figure depends on how many shards the box led, which we did not hold equal.
In the run at 4,177 the node's thread had 5% of the core, and its peers found it down and up by turns. After such a hand-over the other four were often full for 2 s, partly with compiling.

- **Handing over was not enough.** One node led nothing after 1.5 s, and appends waited another second in its sockets to be told so. Hence the second member.
- **A throttled box looked paused.** On 60 boxes that made it a follower, which gave everything to peers as full as itself. Its backoff, lengthened by earlier spells of being busy,
  held that for 57 s. It is now overrun instead, and being busy has its own backoff. A busy member is also elected last, in a small failover. Neither has been measured on 60 boxes.
- **Wrong guess: that this suits any node** (`fc34edb4`). On four cores the loop fills before the cores do, so peers only seemed to have room. Overloaded runs had 2,400 to 8,350 hand-overs and up to
  271 elections. With the rule kept to one core, two runs had 384 and 4, and none.
- The last change, by which an append follows its shard however often it has been copied, came after these runs.

## Failover

A member now holds appends once the leader is half its time late, and backs a candidate from then on. Callers used to ask every 10 ms meanwhile, and an election waited for the third
member to notice. A client's threads share that a node is silent: after a freeze, appends of 350 ms used to go on for three seconds, and now end with the first. A node that
was cut off takes no shard back for 3 s. A partition that comes by degrees was tested only in the simulator. We did not make tunnels come sooner, since each is two handshakes on full boxes.

| Fault | Target | Small | Large, last build | Large, five earlier runs |
|---|---|---|---|---|
| Killed | 150 | 282, 325, 741 | 440 | 274 to 1,351 |
| Frozen | 600 | 442 to 614, for eight that led | 712 | 507 to 1,376, and one that led nothing |
| Cut off from its peers | 600 | up to 606, for three | 589, 827 | |
| Its disk hangs | 600 | up to 606, in the same run | | 315 to 888 |
| Stopped half of the time: p99 of three seconds | 25 after 1 s | | 251, 61, 23 | 199, 173, 46, in the first |

**A kill on Small may have got worse.** Before this work two runs had 132 and 152, and since the rule for overrun nodes none was under 234. [A later entry](split-votes.md) traces that, and mends the splits below.

**On Large the tail is split votes.** Hundreds of stand-ins start together, and a term with no winner costs 600 to 1,200 ms. A lost campaign also kept its place among the node's 256 for 1.5 s. That is mended,
and four cores have 512, but splits remain. A second fault within 6 s of a member's return stalled some shards for 1.4 to 7.9 s, through repeated splits and, we infer, a majority that needed the laggard.
**Not tried:** a voter that backs one candidate at a time; electing first for waiting appends; a shorter patience.

## Overload

The backlog was split between the node's queue and its sockets, so neither the node nor the client saw enough to act in time. Appends then aged out, and were refused after seconds.

| Option | |
|---|---|
| The node says "busy" at once, and the client holds and retries | Not built. Each retry costs a full node another receipt, and the client would need its own fair queue. |
| Decide sooner than 2 s | Not built. A box that is slowed for a few seconds must refuse nothing. |
| The node sheds only beyond 400 ms, so that the client always goes first | Built, and taken out: in the model, neighbours still waited 100 ms a second after the overload. |
| **The client counts every append until it ends, and refuses new ones until that backlog is served** | Chosen. What was let in is seen through. |

Ten seconds of overload, on top of a steady load from another client. Served counts both. Refusals and unknown outcomes are those of one overloading client.

| | Offered | Served | Refusals' p99, ms | Unknown | The steady p99, third second after |
|---|---|---|---|---|---|
| Large, where 60,000 already queues: skewed, twice; flat, twice | 120,000 | 63,000, 67,000; 57,000, 61,000 | 18, 95; 684, 28 | 0, 1; 0, 0 | 19 to 34 |
| Small without reads, where 12,000 already queues: before, skewed | 25,000 | 14,300 | 5,079 | 761 | |
| Now: skewed; flat | 25,000 | 13,000; 13,500 | 24; 32 | 0 | about 60 |
| The same | 35,000 | | 451; 457 | 0 | |

The late refusals that remain are probably the node's own, made after a wait in its sockets. What is let in during the first two seconds still waits 3 to 9 s. The four elections above came in a skewed run on Large, outside
its two steps of 120,000. Under skew the heaviest tenants waited out their deadlines behind their own windows, so those are lifted while many tenants wait: the run before had 856 and 972 unknown outcomes.

### What that broke

Counting every append gave up two things that `AppendBacklogTest` had held, and the test had been loosened to fit. A model-made review of the tests found that. Both assertions are back.

- Appends that a node held back for one tenant filled the line for all, who got a tenth of the node. Now a tenant that is not being served counts against others only up to an eighth of the limit.
- With thousands of equal tenants nearly all had none waiting, so they kept the longer line full, and 70 appends were refused after the overload had ended. That line is now for tenants
  that seldom append, and is closed if they are two thirds of the load. Under Zipf some refusals still follow the end, while the line falls to 200 ms.
- The same review found that appends which wait for an archive that is down looked like overload. Now all are shed only if the backlog moves: one acknowledgement in 8 must have taken over 100 ms.
  Three local nodes, with the store down for 25 s and half the streams needing it, refused 319 appends that did not need it before. With one in 32, three runs refused 0, 0 and 7, the last after a single slow acknowledgement. With one in 8, one run refused none.
  Taking an append out of the count once the node names the archive would come too late, since that can take 5 s.

**Two wrong turns** passed every test, whose node serves in order. A real one takes tenants in turn, so we modelled that: 5,000 appends a second, Zipf, 30 s, one seed. None of this has been measured on overloaded nodes.

| Offered 1.3; 2; 5 times the capacity | The lightest tenants' appends refused, % | Let in, and waited over 10 s |
|---|---|---|
| Before | 0; 13; 68 | 1,166; 1,106; 1,336 |
| Every heavy tenant counts only up to an eighth | | 3,560; 1,381; 5,437 |
| Only those not served do; any tenant with none waiting is light | 23; 49; 80 | 0; 0; 314 |
| **And a light one has had at most two appends lately** | 0; 2; 60 | 0; 1,098; 966 |

So where light tenants alone can fill a node, the heaviest still wait out their deadlines in the model.

## One tenant at each limit

`bench/press/run` on 32 cores, once, 4 s for each of 35 scenarios: **no crash and no failed call, but the neighbour met the latency limit in only 12,** one of them idle. In the rest its p99 was 25 to 158 ms.

Three switches were then priced on seven scenarios, one run each: a thread of its own for accepting; a caller's slice fixed at 1 ms; and both, at 0.25 ms. None brought more than one within the limit.
The collector took up to an eighth of the time, in pauses of up to 44 ms. Most of the slow HTTPS scenarios also have the node close thousands of connections a second. [One cause](bugs/k16-new-connections-read-out-of-turn.md) was found later.
