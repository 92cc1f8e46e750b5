# Bugs found by torture

A model that had not read the consensus, engine or storage code wrote the checker, from the promises and the client API,
and committed it before it read them. No run below broke one of P1 to P9. What torture found was about progress,
and about how long a node that is cut off honours a revoked key.

## Findings

| Finding | How it showed | Cause | State |
|---|---|---|---|
| Mass elections never ended when CPU was short | 15 nodes with 4,096 shards on 8 shared cores: 51 shards had a leader after 97 s. A plain `cluster up` did the same. | The backoff lived in an object that was made anew at each term, so elections timed each other out for ever. | Fixed. Backoff by term alone took 2,048 shards on 4 shared cores from never (terms 8 to 33) to 118 s; the fix also limits campaigns per node. |
| A rotation and 300 moves crawled beside two late nodes | Scenario `moves`, seed 1: the moves took 115 s, the rotation passed its 60 s, and the client gave up on 526 appends. | Leadership kept going back to the late nodes, which then lost it. The first guess, too few cores, was not enough: it failed with more. | Fixed: a lagging node stands aside. The same seed then passed: moves 9.5 s, rotation 17.1 s, no client error, longest stall 2.1 s, 2,421 misrouted frames counted. |
| Copying a shard stalls live appends | Stalls of 4 s in `move` and `remove` in both runs of seed 3, and 7.7 s in seed 5. Even "misrouted" replies took 1 to 2 s. | By reading, not profiled: catch-up is limited in bytes, but history written at a low rate costs one signature check an entry, on the lane that live frames use. | Catch-up is now paced; see [the second check](#a-second-check). |
| A new link to a late node was made only by luck | Scenario `moves`, seed 91003: the moves took 90 s and 32 s in two runs, and 80 of them stood still for over 15 s. | A link was closed after 1.8 s of silence, counted from before its first pulse could arrive, and the delay is 2 s. A test with two nodes never linked them. | Fixed: the first pulse has as long as a handshake. One more run took 30 s, so the fix is shown only by that test. |
| Honest nodes counted forgeries | `bad_signature` 2 in seed 3 and 168 in seed 5, each run ending soon after a rotation of the authority. | By reading: a seal under an authority that the node has yet to learn is counted like a forged one. | Such a seal now counts as `unknown_authority`; see [the review](trust-gaps.md). |
| A long-lived client's operator call can fail once after a rotation | Seed 3: "node 7 shows a retired key", seven seconds after its rotation. | The client closes the old connection when it learns the new floor, and never repeats a call, even one that only reads. | The client now [asks again](trust-gaps.md#second-pass). |

The simulator and `bench` found safety bugs that these runs did not, such as the one in
[two wrong answers](two-wrong-answers.md), which needs overload and a short deadline.

Two mistakes were torture's own. Its proxies buffered 32 MiB even with no delay set, which hid backpressure and made the
copying stalls look worse; seeds 5 to 8 ran after that was fixed. And `frames-in-flight` first slowed every link, so the
cluster stopped sending and the proxies held only 37,173 TLS records. It now slows half of the links. A run of the new
form is under [the second check](#a-second-check).

## Runs

On 8 cores of a 32-core machine whose load average was mostly 30 to 120, often two runs at a time. The stalls are
therefore upper bounds. After `kill-all` they reached 14 to 33 s; in the one case examined, 19 s of 26 went by before the
last JVM listened.

| Seed | Nodes, shards | Faults drawn from | Seconds | Faults | Appends acknowledged | Result |
|---|---|---|---|---|---|---|
| 1 | 6, 32 | all | 48 | 3 | 22,144 | passed |
| 2 | 6, 32 | all | 217 | 33 | 91,146 | passed |
| 3 | 6, 32 | all | 545 | 59 | 113,153 | **failed**: torture gave up on one status call, the last finding above |
| 3, again | 6, 32 | all | 608 | 76 | 146,083 | passed |
| 1 | 5, 64 | scenario `crashes` | 301 | 16 | 235,862 | passed |
| 4 | 5, 32 | 16 kinds | 402 | 132 | 107,437 | passed |
| 5 | 7, 32 | all | 558 | 50 | 130,972 | passed |
| 6 | 5, 32 | 21 kinds | 536 | 60 | 117,382 | passed |
| 7 | 6, 32 | all | 492 | 61 | 75,090 | passed |
| 8 | 5, 256 | 15 kinds | 486 | 111 | 90,933 | passed |
| 1 | 15, 4,096 | scenario `moves` | 161 | 1 | 238,449 | **failed** on progress, the second finding |
| 1 | 15, 4,096 | scenario `frames-in-flight`, first form | 95 | 1 | 19,026 | **failed** to hold enough |

The runs that passed add up to 3,648 s, 542 faults and 1,017,049 acknowledged appends, on builds that changed between
them. Cut-off and removed nodes got 9,599 appends in those runs, and acknowledged no new one.

## A second check

A model that wrote none of Hawser repeated the check on commit 14e3d7d, which paces catch-up, and on 5254bfc, which has
one more fix. Each run was made once, at most two at a time, at `nice -n -10` on 32 shared cores. The load average fell
from 304 to 19 meanwhile.

| Commit | Seed | Nodes, shards | Faults drawn from | Seconds | Faults | Appends acknowledged | Client errors | Result |
|---|---|---|---|---|---|---|---|---|
| 14e3d7d | 9001 | 5, 64 | scenario `crashes` | 136 | 16 | 111,680 | 0 | passed |
| 14e3d7d | 9002 | 7, 32 | all | 211 | 39 | 90,911 | 417, all in `kill-all` with a partition | passed |
| 14e3d7d | 9003 | 6, 32 | all | 218 | 53 | 98,178 | 0 | passed |
| 14e3d7d | 1 | 15, 4,096 | scenario `moves` | 41 | 1 | 74,185 | 0 | passed |
| 5254bfc | 9004 | 6, 32 | all | 208 | 51 | 93,924 | 0 | passed |
| 14e3d7d | 5,000 from 9001001 | | simulator | | | | | passed |
| 5254bfc | 5,000 from 9006001 | | simulator | | | | | **one failed**, on progress |

**Simulator seed 9009338 leaves the directory stuck; open when this check ended.** On three nodes, directory entry 7
raised a key floor, and the leader wrote that floor into the directory's own roster as entry 8. After a total power loss
every node was back at version 6, and only that leader, whose disk also had a flipped bit, held entry 8. It won every
election, and both followers refused entry 8 as `unordered_roster`, 448 times. By reading, they could learn version 7
only from a checkpoint, which needed a commit past entry 8. No safety check fired, and the data shard kept its leader.
Fixed afterwards in 9a5ab94: the directory's leader changes its own roster only on a version that a majority has stored.
The 5,000 seeds of that batch then passed, as did `torture --seconds 100 --seed 9101 --nodes 7` (23 faults). A change to
the code can give a seed another story, so `theDirectoryOutlivesTheOnlyCopyOfAnOrder...` scripts it.

| Longest stall, ms | 9001 | 9002 | 9003 | 9004 |
|---|---|---|---|---|
| `move`, `add`, `remove`, `repair`, `empty-disk` | 609 | 404 | 459 | 302 |
| `drain` | | 1,375 | 178 | 112 |
| `kill`, `kill-two`, `pause` | 1,591 | 580 | 578 | 562 |
| Partitions, `delay` | 678 | 1,644 | 716 | 799 |
| Old, flipped, full or stalled disks | 365 | 319 | 67 | 47 |
| Rotation, `revoke`, `clock-jump` | | 53 | 44 | 21 |
| `stalled-majority` | | 3,681 | 3,616 | |
| Every node killed | 9,030 | 7,705 | 3,079 | 7,060 |
| Two faults at once | | 12,518 | 7,311 | 3,845 |
| No fault | 1,388 | 211 | 269 | 133 |

In these runs copying shards no longer stalled appends for 2 to 8 s: the worst was one `drain`, at 1.4 s. Their logs
were shorter than those of seeds 3 and 5 and the machine's load differed, so this is not a controlled comparison. Scenario
`moves`, whose two late nodes hear everything 2 s late, stalled for 2,134 ms (1,350 with no fault); its moves took 8.2 s
and its rotation 17.5 s. Honest nodes still counted `bad_signature`: 14 in seed 9002 and 21 in seed 9003.

Earlier, and not repeated here, `--scenario frames-in-flight --seed 1` passed at a load average of 70 to 108. The rotation,
with 55,106 TLS records held, took 13.2 s and its longest stall was 1,871 ms. The removal, with 55,433 held, stalled for
7,965 ms. It acknowledged 235,168 appends with no client error, and 4,810 frames were refused as `retired_key`.

Promises that torture's rules do not cover:

| Promise | Gap | Exercised elsewhere by |
|---|---|---|
| P1, power loss | A killed process keeps its page cache. | the simulator; `torture load` with [power cuts](runs-at-scale.md#power-cuts) |
| P3; floods at a bounded cost; the alarm for two signed histories | Torture forges and floods nothing. | hostile seeds, for frames |
| P7 for exports and HTTP feeds | Trespasses are appends, reads, receipts, client-port feeds and lookups. | |
| P9 for a key that was rotated out, and on the peer port; a paused twin | The liar has a removed or revoked key, and talks only to clients. | the simulator |
| P10 beyond one kind of flood | `greedy-tenant` asks for large replies, and checks no latency. | |
| `node vouch`, `--accept-loss`, `safe-to-stop`, quotas | Not among the command's faults. | `MembershipTest`, `AccountsTest` |
| A pass opens one node only; an old key's connections close in 24 s | No trespass shows a pass to the wrong node. | `PassTest` |
| A new client finds the cluster from old seeds | Its refusals count as inconclusive. | `RoutingTest`, `RemovedSeedTest` |
| A receipt can be had at any time after the append | A refusal counts only in the audit. | |
| `verify --data` | Never run. The comparison of chains checks no signature. | `ProofsIT` |
| Server-sent events | Feeds are checked only in Java. | `FeedsTest`, `HttpClusterTest` |
| Copying, scans and overload do not slow commits | Stalls and client errors are reported, and fail no run. | `bench` measures them |

## A third check

A model that wrote none of the server ran commit f358da4 for 77 minutes and 632 faults, and no rule was broken.
First it read each change to an existing test since e33630a, and tightened three.

| Change | Judgement |
|---|---|
| A minority script waited up to 10 ms for the leader's resignation to arrive | Looser. Without the wait, seed 2's request overtakes the resignation and gets `misrouted`, which is a correct refusal. The script asks at once again, and allows that answer only while the follower has yet to hear. |
| Torture followed the default from two replica sets a node to one | Looser: 15 nodes then share no shard outside their group of five. Torture pins two again. |
| Torture did not wait for an all-tenant reader that had ever seen another load's event | Looser, on shared clusters. It waits again, and excuses only a reader that is still passing such events. That excuse has not been run. |
| Larger events in the script for Raft's Figure 8 | As strict: it still catches its planted bug. |
| Two flipped bits in an index file where there was one | As strict: one is now mended, which a new test requires. |
| The simulator removes nodes by force | As strict: the directory checked no removal before. Its new check has unit tests and torture, but no seeds. |

Left at the time; the first two were [fixed later](trust-gaps.md#second-pass):

- In four runs that had rotated keys, torture's last status call failed at some or all nodes with "shows a retired key",
  as under [Findings](#findings). Its counts of rejected frames are then incomplete. No rule uses them.
- Seed 170108 counted one connection as `oversized` with no hostile peer. By reading, a link that is replaced while half a
  frame has arrived can be counted so. No alert uses that count.
- The 300 moves of scenario `moves` took 26 s, against 8.2 s in the second check. Copying is now paced, and the simulator
  shared the cores; [pacing explains little of it](moves.md#what-pacing-costs).

## A last check

A model that wrote none of the server made [the runs of release 0.1.0](#the-runs-of-release-010). It first read the changes since
ff2f016 for ways to break a promise, and added faults for them to a scratch copy of torture. Five short trials on 422b894, seeds
499000001 to 499000005, found two bugs. Both were fixed in 9ae16c4, and `CutOffTest` scripts them.

| Finding | How it showed | Cause |
|---|---|---|
| A frozen node got a second `repair-grace` | Cut off and frozen for 26 s, with a grace of 20 s, it served a revoked key until 46.5 s. | After a pause, old pulses count as recent for a moment, so that the node starts no election. That also counted as being in touch. |
| A node served a revoked key again as its partition healed | One token read in each of two tries. | It resumed at the first pulse, before it had the orders that it had missed. |

One trial failed by its own mistake. It took a node whose key was revoked for a cut-off one, but such a node may still pass HTTPS
requests on to the majority.

Seed 500000009 failed because its pager of all tenants was too slow, and it was not run again. Under load that reader's pages took
54 to 409 ms, as medians of 20 s, and it needed about 70 ms to keep up. Side by side at that rate, with only clock jumps, ff2f016
and 9ae16c4 took 40.5 and 39.7 ms, so the changes had not slowed it. The rule cannot tell a slow reader from a stuck one.

With large events, one partition stalled a shard for 8.3 s, two seconds after the load began. The same load on a calmer machine
did not repeat that. On ff2f016 and 9ae16c4, a partition stalled for 629 and 583 ms, and two faults at once for 4.0 and 7.0 s.

| Change to a test since ff2f016 | Judgement |
|---|---|
| The scripted faults were split and renamed | As strict. Compared method by method, none was lost, and none differs but for a helper that moved. |
| One test of `ConcurrencyLimit` was removed | The method that it tested went with it. |
| Torture's clients are a tenant's, show passes, and include new ones | Stricter. But it no longer sends a key itself to the client port; `StoredClusterTest` and the simulator use plain keys. |
| Four planted bugs follow the code that they patch | As strict: each is still caught. |
| The simulator's links go through the ration | Stricter. Lies skip it, so each still meets the gate. |
| Hostile traffic is measured in volleys, from reserved cores | Stricter in its rates and its saturated baseline. It would understate harm that outlasts a volley, or that takes over 3 s to build. |

Left as it is: a node with no shards takes any peer for being in touch, even one that is cut off with it. It holds no events, but
can go on telling a revoked key its tenant's shards.

## The runs of release 0.1.0

A model that wrote none of the server made these runs of commit 9ae16c4, once each, on one machine with 32 cores.
**No run broke a promise, in 72 minutes and 577 faults. One failed on progress.** `frames-in-flight` and `moves` ran alone. The
others ran up to six at a time beside the simulator, at a load average of up to 300.

| Run | Seed | Nodes, shards | Seconds | Faults | Appends acknowledged | Client errors |
|---|---|---|---|---|---|---|
| `frames-in-flight` | 500000001 | 15, 4,096 | 40 | 2 | 109,270 | 0 |
| `moves` | 500000002 | 15, 4,096 | 44 | 1 | 87,807 | 0 |
| `crashes` | 500000003 | 5, 64 | 219 | 16 | 172,961 | 725 |
| `quick` | 500000010 | 5, 8 | 27 | 6 | 2,521 | 0 |
| All kinds | 500000004 | 5, 256 | 429 | 68 | 176,853 | 3,048 |
| | 500000005 | 6, 8 | 422 | 59 | 165,231 | 844 |
| | 500000006 | 5, 32 | 551 | 78 | 223,654 | 4,673 |
| | 500000007 | 9, 32 | 545 | 74 | 210,932 | 5,262 |
| | 500000008 | 6, 32 | 547 | 72 | 214,141 | 7,193 |
| | 500000011 | 7, 32 | 546 | 73 | 220,985 | 5,075 |
| | 500000012 | 5, 32 | 545 | 77 | 223,469 | 1,989 |
| All kinds, `--rate 1500`: **failed** | 500000009 | 7, 32 | 437 | 51 | 464,268 | 18,876 |

In the failed run, the reader that pages through all tenants, 97 events at a time, fell behind the load. It had 495,622 of 586,289
events when the audit's 60 s ran out. It was still advancing, and no page had been refused.

Client errors came with all nodes killed, or with two faults at once, except for 107 during a `repair` in the failed run. On so
busy a machine, such a stall lasted up to 23 s, and one after two nodes were killed up to 1.4 s. In `moves`, the 300 moves took
24 s. `frames-in-flight` needs a large machine: on 10 busy cores the proxies held about 40,000 records, and the run stopped there.
Sampled every few seconds, no node had dropped a frame under its [ration](../docs/reference/connections.md#limits-on-connections).

Five more runs, beside those, added faults that are not in the command. They broke no rule in 23 minutes and 89 faults.

| Fault, with a `repair-grace` of 20 s | Times | Outcome |
|---|---|---|
| One or two disks sync in bursts until their nodes decline entries, and others are killed; events of up to 60 KB, 48 MiB of `memory` | 16 | Nothing lost. Stalls reached 20 s, in runs where the slow nodes were sometimes killed too. |
| A connection is held over a rotation | 10 | Closed after 11 to 20 s. Its pass opened no other node and no new connection. An idle client then got receipts. |
| A minority is cut off, and a key is revoked | 4 | Last served 20.4 to 22.5 s after the cut, and not as it healed |
| The same, with the node frozen for 26 s | 3 | Not served after it woke |
| Three of five stay down for 26 s, and two return and are vouched for | 3 | Writes within 1.1 s of the vouch |
| `keys revoke`, then `keys enrol` | 4 | In between, its client port acknowledged no new append and answered no fresh read |
| Another host sends noise to every peer port, while links break or nodes restart | 9 | The cluster became whole under the noise |

[`bench --audit`](../docs/internals/bench.md#what-is-checked) tests races on few streams. It ran twice for 45 s on five nodes, side by side. Every
few seconds one or two nodes were killed or paused, and in the first run all five were killed once.

| Flags | Faults | Appends acknowledged | Of them, duplicates | Conflicts | Other refusals | Wrong answers |
|---|---|---|---|---|---|---|
| `--seed 500000051 --rate 3000 --tenants 4 --streams 4 --bytes 256 --conditional 0.5 --retries 0.2 --fresh 0.5` | 5 | 98,897 | 19,774 | 35,969 | 0 | 0 |
| `--seed 500000052 --rate 1200 --tenants 3 --streams 6 --skew 2 --bytes 16384 --conditional 0.2 --retries 0.2 --fresh 0.3` | 4 | 50,138 | 9,878 | 3,865 | 0 | 0 |

Such a model repeated the check on commit bd015e1, with seeds 600000001 to 600000010: **no run broke a safety rule in 48 minutes
and 196 faults, and one of the ten failed on progress.** That was `moves` (seed 600000001) at a load average of about 350 on 28
cores, where `keys rotate` stopped waiting before the rotation finished, and the reader of all tenants fell behind. On so busy a
machine, stalls reached 78 s in `moves` and 94 s across two kills of all nodes; side by side there, 9ae16c4 and bd015e1 both passed
`moves` and took 123 and 124 s to move the shards, and alone bd015e1 took 24 s with no client error.

## Two failures on progress, explained

Seeds 500000009 and 600000001 ran again on 0.1.0, each run alone on a VM with 8 cores, beside some busy loops.

| Seed | Busy loops | Load average | Result |
|---|---|---|---|
| 500000009, `--nodes 7 --shards 32 --rate 1500 --seconds 420` | 0 | 30 | passed, 50 faults |
| | 24 | 60 | **failed** as before: the pager of all tenants |
| | 56 | 90 | **failed** the same way, and one recovery took over 90 s |
| 600000001, `--scenario moves` | 0 | 58 | passed; the rotation took 37 s, the moves 45 s |
| | 8 | 58 | passed; 67 s and 81 s |
| | 24 | 80 | **failed** as before: `keys rotate` stopped waiting, and the moves took 141 s |
| | 24, again | | passed; 53 s and 38 s |
| | 24, a third time | | did not start: 6 of 4,097 shards had no leader after 97 s |
| | 56 | 120 | **failed**: the rotation's order was not confirmed in time |

There were three causes, one of them in the product.

**A key's retirement waited in the queue of shard copies.** The command named the shards that it was waiting for: 212, 284
and 290, all among the 300 of 4,096 that were moving. A leader wrote the new key floor into the same roster that added a
move's learners, and that roster waited for its turn to copy. Turns get up to eight times rarer while appends are late.
On 10 nodes and 1,024 shards at 2,500 appends a second, a rotation took 10.6 s alone and 39.3 s behind a move of every
shard. A first try of that experiment showed little (4.5 and 10.1 s), because it had no load, and an idle node does not
pace copies. A leader now writes floors without waiting for a copy. The same experiment then took 14 to 15 s alone, with the 5 s
that outlast clients' leases, and 17.7 s behind the move, when about 700 shards were still moving.

**The pager could not have kept up.** It took 97 events a page, and a page costs at least one fresh read. With 24 busy
loops, the median page took 179 to 742 ms while fresh reads took 125 to 397 ms, so it read at most 320 events a second
of 1,300. Once the load stopped, a page took 12 ms, and it read 395,760 events before its time ran out. The follower of the
same feed kept up. Even the run that passed was far behind until the audit, so the rule that a feed's end is fresh was
hardly tested on that reader. Pagers now alternate pages of 97 and 1,000 events. The limit of 60 s is unchanged. A limit
that starts again with each event was rejected, since a reader that crawls would pass it. With this change and the next, and
nothing else, 0.1.0 passed the seed beside 24 busy loops, and the pager kept up with the load.

**Torture's recorder stopped its own readers.** In `moves`, the pager's history has gaps of 34 and 36 s between the end of one
page and the start of the next, where it does nothing but record the page. By reading, thousands of virtual threads
queued for the recorder's lock, and each hand-over waited for a busy scheduler. One thread now writes the history from a queue.

These two changes have a price. On 8 cores with no busy loops, 0.1.0 then failed `moves` three times of three: it wrote 1,400 to
3,100 events in the first 20 s and stayed overloaded, with a third of the CPU in the nodes' compilers. With the new pager and
the old lock it passed twice, so the lock had been holding the load back. The scenario's rate was left as it is. That control also corrected a wrong guess, that the
client's new leases had cost the throughput.

Starvation also costs elections. With 24 busy loops, the terms of the 4,096 shards rose by 13,000 in the 45 s after the load
began, and then settled. The failures with 56 busy loops, and the one to start, were not traced further.

## A liar with a retired key

Torture used to leave a removed node running unchanged, and excused its token reads, its HTTPS answers and its answers to
revoked keys. An honest node tells no lies, so no run could find that clients believed one. The
[liar](../docs/internals/torture.md#the-liar) has to hold TLS connections from before the removal, so it stands in front of the real node
from then. It lies only once the command has returned, since nothing is promised against a member.

The new torture, built with the rest of 0.1.0, on a VM, with `--seed 700000001 --seconds 1` and one fault:

| Fault | Found in 0.1.0 |
|---|---|
| `remove` | 26 lies believed, 34 requests sent to the liar (18 with a key, over HTTPS), 2 feeds ended early, 2 answers from the removed node |
| `revoke-keys` | 210 lies believed, 136 requests sent to the liar (33 with a key), 2 feeds ended early |
| `blocked-client-port` | 12 times, a shard took no write in 60 s |
| `greedy-tenant` | 4 of 6 nodes ran out of heap |
| The load, in the first of these | 490 regrouped retries refused; 118 positions moved back |

`revoke-cut-off` was not shown to fail on 0.1.0, and should not: `repair-grace` is 20 s there, which in 0.1.0 also
ended a cut-off node's service.

Against the new client the liar [has had no success](../docs/internals/torture.md#results). But in `moves` on 8 cores, six of seven runs
ended when the operator's otherwise idle client got no lease in 10 s, against none of three with 0.1.0's client. No node
refused to confirm; another process measured 0.3 to 2.2 s for a confirmation. By reading, a renewal that takes over 2 s
arrives after its lease has ended. Once that was mended, none of four runs ended so.

Seed 700000022 failed by torture's own mistake. The load resent the id of an append that had to succeed with other content,
and got there first. Such appends are now hidden from the load, and the seed's first minute then passed.

## Can it fail?

Four of the simulator's planted bugs were built into one binary, and run for 46 s with partitions, pauses and hung syncs.
Four rules fired, one for each.

| Planted | Rule | Times |
|---|---|---|
| The log is never synced | an event committed while no majority could sync | 265 |
| A leader serves fresh reads on its own word | a fresh answer misses an event that had already been seen | 3 |
| A replica that is behind serves token reads | a read misses what its token stands for | 52 |
| An unknown outcome is called a failure | an append that was reported as failed is in its stream | 33 |

## An outside checker

Maven Central has neither Knossos nor Elle, and Debian has no Porcupine, so Porcupine (commit 55508eb) was built from its
source, outside this repository. It got each stream's appends, conflicts and fresh reads, with a sequential model of a
stream and 10 s to search. An append of unknown outcome that the audit found was given its version; the others were left
out.

| History | Linearizable | Not | Out of time |
|---|---|---|---|
| Seed 2 | 113 streams, 91,783 operations | 0 | 16 streams, 58,875 operations |
| Seed 4 | 128 streams, 162,165 operations | 0 | 1 stream, 10,095 operations |
| The planted bugs | 102 streams | 26 streams | 1 stream |

Torture's own checker needs no search, because every answer names a version, and so it also decides the busiest streams.
