# Remedies that made a full replica set fuller

**Problem.** Four runs of [sixty boxes](sixty-boxes.md) had no failed call. We then added remedies for slow boxes, each tried on one set of five,
and in the next three runs 13 to 12,403 calls failed. Each time one set of the twelve collapsed in the rotation or the removal, and stayed so for 12 to 25 s after the cause had gone.

## How little room there is

A box at the customer's load is about 38% idle. But its host charges the network and the disk to the same share, and begins to steal time once the box is under 25% idle.
**With no idle time a box does only 17% more than with 33%.** A rotation takes about that much for ten seconds, and a removal gives the four survivors a quarter more callers. So a set is
often within a few points of full, and whatever adds work when appends are late decides whether it recovers.

## What added work

| Remedy | What it did on 60 boxes | Why five boxes did not show it | Now |
|---|---|---|---|
| An [overrun](stalls-and-shedding.md#a-box-that-is-overrun) node's room fell to nothing at once. | In run 9 one node was full for a moment of the rotation, and gave away 16 shards. Its heirs' room was an average over 8 s, so they looked well. Within four seconds two of them had given away 9 and 10, and the set's slowest box had been handed 11. It then had a deep queue, and so could shed nothing. | We slowed one box, and left the others their room. | Room follows the last half second while the box is throttled or overrun, for heirs too. A moment costs about one shard, and an heir must keep 25%. |
| A read was asked again after four times the usual time, with no budget. | The usual time was that of all twelve sets, so most reads of a slow set were late. The second replica is in the same set. | With one set, the usual time is the slow set's. | One call in twenty to each node (`HedgeBudget`) |
| One slow append in twenty was copied. | A twentieth of all appends is 60% of one set's. | The same | The same |
| A busy sender handed a shard on with its copy. | Each new leader began the 95 s again. Three senders had finished 80 s after the order, when the fourth still had 236,000 entries. The removal took 150 s. | Few shards changed hands. | The time runs from when the learner joined. |

We read the first and the last from the nodes' logs. The two kinds of hedge were found by reading the client, once the slow set's TCP segments were seen to rise by half or more. We did not count the hedges.

## The kernel adds some too

A reply that takes over 40 ms is too late to carry the acknowledgement of its request. Linux sends that by itself, and then also acknowledges the connection's next request at once.
A model on loopback had 120 connections with 960 requests a second, half of them appends. One run each, of 8 s:

| An append's usual time, ms | 22 | 35 | 50 | 100 |
|---|---|---|---|---|
| The node's bare acknowledgements a second | 81 | 283 | 531 | 577 |
| With `TCP_QUICKACK` cleared after each write, as the client already did | 75 | 193 | 377 | 456 |

That is about 4% of a late box's packets. No socket option lengthens the 40 ms.

## Not kept, and not built

| | |
|---|---|
| A client that holds its appends for up to 250 ms while a node stays late | Built, and its one run on boxes was lost unread. At 3.5 appends a second on a connection it could join few of them. |
| Acks between followers that wait for the next frame, to peers that share few shards | By our count it saves 5% of a survivor's packets, and only once copies end. Leaders send to such peers in most flushes anyway. |
| Fewer heartbeats to the four peers with which a node shares only the directory | A box sends and takes 296 packets a second for heartbeats, 120 of them bare acknowledgements, so those peers cost about 4% of its packets. But a node's trust in its copy of the directory lapses by the same heartbeats, and we did not want to change that rule for 4%. |
| A pause of 16 ms at most and not 20, to stay under the 40 | By the figures above, peers' frames would cost what the acknowledgements save. |

**Wrong guess.** We took one set to be the cluster in small. It is for a box's cost, but not for anything that a client averages over all its calls.
