# Contested elections are settled by messages

**Problem.** After a kill or a removal most shards had a leader within 200 ms, and a few waited 0.3 to 1.5 s. A second fault soon after a member's return
[stalled some for 7.9 s](stalls-and-shedding.md#failover). Members stood 50 ms apart, and whatever went wrong with that was left to a timer: 300 to 600 ms for pre-votes,
and 600 to 1,200 for a term with no winner, doubling. But each member notices a failure at its own time, and has its own view of the others' health.

**Result.** Contests now cost round trips. A kill on one-core boxes takes 245 to 436 ms, so **the target of 150 is still missed.**

## What went wrong, and each rule's gain

`FailoverTest` has five nodes and 34 shards under load, with frames up to 3 or 30 ms late by turns. A figure is the time until the slowest shard takes
appends again, in simulated ms: the median, p90 and most of 60 seeds. Each row adds its rule to those above.

| Rule | Killed | Removed | Killed, with one member already down |
|---|---|---|---|
| None | 151, 466, 1,295 | 199, 410, 932 | 262, 935, 1,517 |
| A candidate stands again when the old leader's last frame ends its campaign | 145, 829, 1,054 | 199, 410, 932 | 245, 1,094, 2,293 |
| Of two that ask for pre-votes together, the lesser gives way | 129, 310, 1,054 | 199, 320, 429 | 212, 891, 1,517 |
| A member with a newer log than the candidate's skips most of its turn | 117, 221, 260 | 159, 297, 971 | 203, 763, 1,221 |
| Voters refuse aloud, and a candidate stands again once nobody can win | 117, 221, 260 | 159, 297, 453 | 190, 321, 479 |

- **The first rule gains nothing alone,** and its tails are worse. We infer that it makes more members stand together, which needs the second.
- **The tie is broken by the log, and then by the configuration's order.** Equal logs have equal configurations, so both candidates reach one answer. Links keep their order,
  so the lesser hears the better one's request before its pre-vote. With three survivors each needs the other's, which rules out a tie between first attempts.
- **A candidate that has lost must not depose a rival that is winning.** So a refusal says whom the voter chose. Refusals are a new message, and wait for level 2.
- Each shortcut is taken once until there is a leader or a new term, or backs off, so a hopeless or lying candidate starves nobody. None changes who may get a vote.

The worst case left is two whole rounds: a voter gets the dead leader's last entry between its pre-vote and its vote.

| Not built | Why |
|---|---|
| One order of succession from shared facts only | It would elect busy and slow members, and they would still notice at different times. |
| A voter backs one candidate at a time | That moves the split to the pre-votes. |
| A shorter timer | [Mass elections then time each other out.](election-storms.md#mass-elections-timed-each-other-out) |
| A removed leader hands over | A removal is for nodes that are not trusted, and retires their keys at once. `node drain` first gives a hand-over. |

## On one-core boxes

Five boxes on shared hosts, and one two-core load machine. With no fault the median second's p99 was 75 to 93 ms. Each row is one run, and no call failed.
A stall under 250 ms is not reported. The slowest appends of the freezes after were 700, 655 and 537 ms.

| 34 shards, 2,083 a second with reads, 120 connections | Stall: five kills | Three freezes | A removal |
|---|---|---|---|
| Before (`7212fd06`) | 366, 342, under 250, 328, 413 | 893, 576, 527 | 446, with shards elected twice |
| After (`765aaf19`) | 253, 417, under 250, 253, 275 | 630, 615, 506 | 444, each elected once |

| 4,096 shards, 1,500 a second, 24 connections: stall (elections for that node) | Two kills | A freeze | A kill, and another 8 s later | Terms with no winner |
|---|---|---|---|---|
| Before | 1,642 (819); 967 (849) | 2,214 (1,426) | 2,452 (2,625); 1,546 (935) | 120 |
| After | 726 (326); 326 (40) | 725 (264) | 2,599 (1,585); 1,723 (1,273) | 3 |

**With 4,096 shards the splits are gone, but no gain in the stall is shown.** The victims led different numbers of shards, and the time goes by that number: the survivors hold
about 600 to 750 elections a second. A profile on another machine had no hot spot, and a fifth of it was the compilers. Four-core machines were not measured again.

### Had a kill got slower?

The slowest append had gone from 132 and 152 ms to 282 and more. We did not run that older build again, and found two costs.

In ten kills with each step logged, the survivors saw the links close within 155 ms, by clocks that differ by tens. From then until the last shard was ready took 60 to 145 ms in nine, and 320 in
one. Yet appends took up to 1,139 ms, and **the load machine was nearly full,** with 0 to 28% idle. Each of its 120 threads dialled the dead node 20 times a second, with a TLS engine each time.
Now a client's threads take turns until the node answers one of them. The clock switched that on for every other kill:

| Redials | The slowest append after each of five kills, ms |
|---|---|
| Each thread's own | 565, 578, 659, 750, 1,139 |
| Shared | 245, 266, 287, 367, 436 |

The other cost is the first rule above, which the simulator shows and these runs cannot separate.

## A member that is behind, and needed

We had inferred that the 7.9 s was a majority waiting for a laggard's paced copy. That copy was already first and unpaced. And with one member behind and one dead, the other three
are a majority, but all three must agree, so any two candidates split. Three terms with no winner take 4.2 to 8.4 s. That is the likelier cause; we did not reproduce the figure.

The simulator did show two waits of up to 3 s, the time for which resends are put off while any node is congested. A member that had declined entries waited to be asked, and now asks as soon as
it can take them. A leader now asks again after 300 ms if commits wait for a member that is not itself congested.

## A partition's start and end

A node that was cut off takes no shard for 3 s, but it counted as cut off only if it heard nobody. In a zone that is cut off, about a third of the nodes still hear a neighbour on the
directory's rings. They were handed shards before their links and callers were back. The wait now follows the loss of most of the nodes that it shares shards with.
In one run each on 60 boxes, the 4 s after the heal went from two failed hand-overs and stalls of 1.2 s to none over 700 ms. Other changes lie between those builds.

**The partition's start still stalled a shard for 1.3 s.** Hosts are cut off over about a second, and a leader is replaced only once a majority has lost it, after up to 600 ms more.
Its callers' [way round](way-round.md) needs 350 ms of silence and two handshakes. We changed neither.

## A pre-vote from a disk that has stopped

A pre-vote needs no disk, and a vote does. A member that returned with a given-up log needed all five votes, and one member's disk had stopped. So it won each round of pre-votes, began a term,
and never won it. Each new term also reset the timers of the three who could have elected one of their own. The script for this case had passed by luck, and failed when an unrelated change moved its random numbers.
A replica now gives no pre-vote while its last vote waits for the disk. The script then passed on 30 seeds.

That was half of the rule. A restarted member, whose vote waited half a second behind its copies, stood itself meanwhile. It ended the term that had just been won, and its own waited for that disk.
Such a replica no longer stands.
