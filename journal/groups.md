# Groups with no coordinator and no heartbeats

## The problem

In a trial, two workers on one position each handled every event. Users need to divide a feed, to take over from a worker
that stops, and to refuse its late saves. The log is kept for ever, and the append path must pay nothing.

## Where the state lives

Sizes are calculated.

| Option | Verdict |
|---|---|
| A coordinator in the leader's memory, with sessions | New messages, and a second failover to get right. Its fence would still have to be in the log. |
| A position for each shard, with a lease | 4,096 streams for one group. Balancing needs a list of workers beside them, and no append covers two streams. |
| **One position, with the workers in its metadata** | One expected version covers progress, ownership and the fence. A group is listed, reset and deleted as any position is. Each save carries the whole cursor, which is dear only for a feed of all tenants. |

Nodes know nothing of groups. A shard's place moves only by its owner, to where that owner has come from a saved place. A
worker's id is never used again after it leaves the roster, so "still in the roster" is the whole fence. A reset saves no
roster, and so fences everybody.

## Who is dead

| Option | An idle group of two | Verdict |
|---|---|---|
| Heartbeats in the log, one a second | 172,800 events a day | Unbounded. |
| Heartbeats in a node's memory | Nothing | The coordinator again, and a worker whose handler hangs still beats. |
| **An event waits, and its owner saves nothing** | Nothing | A death matters only then. It costs reads: workers look at the shards of silent ones. |

The timer only chooses when to try a write, so a wrong clock costs repeats. Three things followed from having no heartbeats.

- **Dead workers pile up.** So spare workers never write themselves in, and a takeover drops members that hold nothing.
- **A shard could be handed to another dead worker,** and wait a second patience. So after a takeover, shards go only to
  workers that have written since, and each live one writes once.
- **Two slow workers could take over from each other for ever,** neither saving. Doubling a fenced worker's patience would make
  a pause slow the next takeover. So batches are sized by how long the last one took, and a fenced worker begins with one event.

## HTTP

A worker held by a node would need sticky routing, and would be lost with the node. Its state is small, so the caller
carries it as a ticket, and the node runs the Java worker for one step. A forged ticket can do no more than a `PUT` of the
position. Sending a ticket back acknowledges its batch, so a lost reply is mended by sending the same request again.

Workers poll with pages and do not use a follower, which holds up to 4,000 events that a step would throw away. That
costs up to 0.2 s of delay, and makes one shard without a majority slow its worker's others.

## The end, types and lag

- The end of a shard is a feed request after a reserved index, so there is no new message. An earlier node echoes the index,
  which the client notices.
- Types are filtered where pages become batches: in the client, or in the node that serves HTTP. A cursor counts events within
  an append, so filtering at the replica would give it another meaning for each filter. Java still fetches every event.
- A difference of indexes would be a free measure of lag, but it counts neighbours' entries and the saves themselves, and so is
  never 0. Lag is counted by reading, up to 10,000 events, with the age of the oldest, which is what to alert on.
