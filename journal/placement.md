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

Two is the default, as the middle of that trade: one set batches best, but under skew its busiest node carries 2.6 times
the mean. We have not measured CPU for each append against the number of sets, which is the other half of the choice.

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
