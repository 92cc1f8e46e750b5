# Lag is measured where the events are

## The problem

In a trial, dead workers with 6,594 unread events left `status` healthy and raised no alert. Only `position list` showed lag, for one tenant, to a key that may read it.

## Options

| | Verdict |
|---|---|
| The age of a position's last save | An idle position would alert. |
| Workers report their own lag | A dead one reports nothing. |
| The scrape reads each feed with its caller's key | A monitor's key reads no tenant. |
| A position's leader asks the other shards in its own name | It would let a node's key probe the stream names and times of shards that it does not hold. |
| **Each node compares the positions on its replicas with its own replicas** | Chosen. It is exact for a tenant on one shard, and a sample for a wider feed. |

A sample missed one slow worker. So the position's leader [now asks the other shards too](bugs/j35-lag-gauge-only-samples.md), without the feed's stream or filter, and learns only times.

The gauge has no labels, since `/metrics` names no tenant and there can be 400,000. `status` gives admins the five tenants that are furthest behind. It never gives a position's name,
because a roll call's answers pass through other nodes. Lag is a note there and not a warning: scripts wait for a healthy cluster before they restart a node, and one tenant's forgotten position must not stop them.

A survey rests a hundred times as long as it worked, for up to five minutes. We thought that this made it harmless, and did not measure it. But with 40,000 tenants one took 0.3 to 0.7 s of CPU
in a single burst, which stalled a busy one-core node and cost it its shards. We had blamed the JIT, whose work only followed the burst; a profile by thread and time showed the order.
It now runs in slices under [the budget](budget.md), as all other background work does.
