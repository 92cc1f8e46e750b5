# Placement in a few replica sets

## The problem

A node shares seals, syncs and network writes only among shards that have the same peers. With random placement, 4,096
shards on 600 nodes give each node about 122 peers and one shard a link. Fixed replica sets mend that, but they come in
whole fives: 7 or 17 nodes do not divide, a removed node leaves holes, and hot shards do not spread themselves.

## The first placement

Each round shuffles the nodes and cuts them into sets that keep to the zone rule, and shards are dealt to the rounds in
turn. Nodes left over join the last set to make a pool, whose shards take turns among its nodes. The number of rounds is a
genesis option. These are counts from the placement code, for 600 nodes in three zones and 4,096 shards. The load is the
standard one: 40,000 tenants, Zipf(1.0), each as wide as its share asks.

| Sets a node | Sets | Peers | Replicas a node | Busiest node / mean | After `rebalance` | Shards changed |
|---|---|---|---|---|---|---|
| 1 | 120 | 4 | 34-35 | 2.56 | 1.05 | 549 |
| **2** | 240 | 7-8 | 34-35 | 1.52 | 1.05 | 868 |
| 4 | 480 | 14-16 | 33-36 | 1.16 | 1.05 | 883 |

Two was the first default, on the strength of that table. A second count says that the sets hardly matter for balance,
and that the order in which tenants are made does: consecutive tenants get consecutive shards, which are dealt to
different sets. The two counts differ for one set, and we did not find out why.

| Busiest of 600 nodes / mean, five zones | 1 set | 2 sets | 4 sets |
|---|---|---|---|
| Tenants made largest first, as `bench` does | 1.11 | 1.15 | 1.13 |
| Tenants made in one random order | 1.52 | 1.66 | 1.64 |

So **one set is the default**, chosen on these runs: two clusters of 15 one-core boxes side by side, at 6,250 appends a
second with reads, one run each. Their load machines were short of CPU, the second cluster's more so, which widens the gap
in latency.

| | 1 set | 2 sets |
|---|---|---|
| Idle time of the median box | 34% | 27% |
| Boxes that lost over 2% of their time to the host | 3 | 8 |
| Append p50 / p99, ms | 11 / 44 | 14 / 69 |
| Longest stall when a node is killed | 306 ms | 293 ms |
| `node remove` of it afterwards, until healthy | 14 s | 15 s |
| Three of 600 nodes failing at once take a majority, by calculation | 1 in 30,000 | 1 in 15,000 |

With random placement that last figure is 1 in 900. An earlier pair of runs, on cold JVMs, had two sets ahead: 29,673
appends a second against 23,109 when overloaded. We did not repeat that one.

Leadership is less even than replicas. Under the same load the busiest leader has 4.5 times the mean before a rebalance,
and 1.19 times after.

| Nodes, zones | Replicas a node | Leaders | Peers | Time to place |
|---|---|---|---|---|
| 7, 3 | 2,731-3,073 | 585-586 | 6 | 53 ms |
| 15, 3 | 1,365-1,366 | 273-274 | 7-8 | 186 ms |
| 17, 3 | 1,155-1,244 | 240-242 | 5-10 | 22 ms |
| 2,000, 3 | 10-11 | 1-3 | 7-8 | 80 ms |

Seven nodes in three zones cannot be even: the zone of three may hold only two of each shard's five seats.

## Changes

Handing each of a removed node's sets to one replacement would keep the number of sets, but with two sets a node it gives
the replacement half as much load again. So seats are filled shard by shard, by load plus a price for each link that the
choice would open (3% of the mean load), up to 16 peers. Removing one of 600 nodes then leaves 34-38 replicas a node and
at most 13 peers. The price was set once, by guess, and not tuned.

`rebalance` lets the lightest node take seats at the same price, until no gap is above 10% of the mean. It plans for 600
nodes in 0.3 s and for 2,000 in 0.8 s. `move` makes pairs of shards trade sets, so it changes no node's share or peers.

## Wrong guesses and limits

- We expected a 601st node to get at least 30 of its 34 replicas. It gets 28: it spends its 16 links on four sets, whose
  members are then within tolerance of it.
- Rebalancing adds sets (250 became 389 above), and nothing merges them again. More sets make it likelier that several
  failures at once take some shard's majority.
- Load means appended entries. Reads, bytes and disk use are not weighed.
