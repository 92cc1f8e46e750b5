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
- **Two slow workers could take over from each other for ever,** neither saving. Batches are sized by how long the last one took, and a
  fenced worker begins with one event. That was not enough where one event outlasts the patience: see [below](#an-event-that-outlasts-the-patience).

## An event that outlasts the patience

Each worker that got such an event was replaced before it could save, and then replaced the other. Only the last option was built.

| Option | Verdict |
|---|---|
| Double a fenced worker's patience | A pause would slow the next takeover. |
| Double it when the one replaced had never saved | Quick events of other shards are saved in between, and a crashing handler would push the wait to an hour. |
| The replaced worker waits longer before it takes over | After a long pause it would not replace a worker that is really dead. |
| **Ask for twice the lost batch's time, until the group has saved past its oldest event** | After a pause the others are past it already, so nothing changes. Otherwise the oldest event is passed, or the patience stays. |

On a simulated clock, two workers with a patience of 4 s had 300 s for one shard's 40 events of 7 s each. Without this they handled 48 and saved none. With it they handled 42 and saved all.
The first test of it passed without the fix, because with equal times a save can tie with the next takeover.
A ticket has no room for this state once the group has 255 members, and a node of `dd38d47e` drops it.

## Was my batch saved?

After a lost reply, five methods worked that out by searching the feed for events between two cursors. Five bugs in `bugs/` were wrong verdicts of
that search or of its fixes, and a sixth showed in Java: `save()` returned false for a batch that it had just saved, because events of other types had been passed
in vain before it. A worker that rolled back lost the batch.

Now a save names the last batch that its worker has saved, and the verdict is read from the worker's newest save (`OwnSaves`). The difficulty was where to put
the number. Workers and nodes of `dd38d47e` take a roster with another field for no roster, and refuse a ticket with one.

| Option | Verdict |
|---|---|
| New fields, once the cluster's level allows | A Java worker of the last release can outlive the upgrade, and would found the group anew at each save of a new one. Below that level the search would have to stay. |
| The number as part of the member's id | An earlier node would not find a resent ticket's worker, and would call a saved batch fenced. |
| A hash of the ticket as the batch's name | A late try of an older ticket cannot tell whether the name that it finds is newer than its own. |
| **The number in the save's event id, counted in versions of the position** | Earlier workers ignore ids, and keep each member's `wroteAt`, which leads to its save. Tickets already had that version. |

The id does not depend on what the save's body holds, so a save of only the writer's own places can keep it.

Three rules make the number enough.

- **A batch does not grow once a save has named it.** After an unanswered write, a worker writes again before it reads on.
- **A verdict of "fenced" is made true first.** The worker's id has left the roster, by its own write if need be, so no other try can save the batch.
- **A write in the worker's name without its batch fences it,** since that write may have handed the batch's shards on. The search fenced only if it had. This costs a repeat after some late tries.

An earlier node's save names no batch. For that alone, the cursor is compared in the shards that the worker held throughout, with no search. This never calls a saved batch
fenced. It can call a batch saved that comes again, if a late try at an earlier node handed on shards that the worker had only just been given, or wrote twice.

A verdict no longer needs any shard but the position's, so the refusals that [two](bugs/verdict-on-a-ticket-changes.md) [fixes](bugs/fenced-for-a-shard-taken-over.md) had added are gone.
Two random tests keep a batch only if it is not fenced, through lost replies, late writes, late tries and a shard that is down, and require each event exactly once.
So did one run of a minute on three nodes, one of them of `dd38d47e`, with a Java worker of each release and three HTTP workers that chose a node at random and dropped a third of its replies. All 3,816 events were kept once, through 11 fences.

## Small faults of stopping and starting

| Fault | Cause | Fix |
|---|---|---|
| A worker that `shutdownNow` stopped never left. | `close` read the position with a wait that the interrupt ended. | It sets the interrupt aside until it has left. |
| Short runs all read the same shard. | The saved cursor never took the worker's turn among the shards. | It does, also for a batch that is handled in part. |
| So did short runs of `read --follow --position`. | A follower begins with the shard that answers first. | With `--limit`, the command reads its backlog by pages, unless one takes over a second. |
| A followed position with a filter never moved. | Only a printed event moved it. | A follower's batch says that it passed other types. Saving every new cursor would never rest, since a save moves it. |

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

## Measured

Three nodes and the reader on one 8-core VM, over loopback. A tenant has 8 shards, and 10 events (small) or 200,000 of 200
bytes (large). Milliseconds, from the best to the worst of three runs, the first of which is cold. Every count was checked.
The HTTP caller is Python and parses each page; the command's times include its start.

| | Java, small | large | HTTP, small | large | Command, small | large |
|---|---|---|---|---|---|---|
| The whole feed, for comparison | 8-11 | 789-1,062 | 7-24 | 1,673-2,987 | 500-693 | 1,448-1,752 |
| Join, read it all, leave; in Java and HTTP also delete | 75-179 | 347-837 | 38-49 | 3,009-3,563 | 775-821 | 1,926-2,102 |
| One type in a hundred | 7-11 | 523-741 | 5-6 | 149-156 | 585-601 | 891-1,200 |
| Start at the end | 7-11 | 5-6 | 6-49 | 4-5 | 454-597 | 565-676 |
| List, with lag | 33-63 | 26-28 | 10-26 | 21-26 | 790-847 | 837-1,033 |
| Reset | 14-29 | 7-10 | 9-45 | 6-7 | 728-758 | 785-907 |

Java's group beats its feed, probably because it ran later, on warm code. The widest gap is a group over HTTP, at 1.8 times the
plain feed. Each batch there waits for a read and a save of the position; saving beside the next fetch is the next thing to try.

Two `read --group` processes, with an append every 10 ms or so, three runs each:

| One of them gets | Longest wait of an event | Repeated events |
|---|---|---|
| Nothing | 0.05-0.20 s, and 7-12 ms at the median | not counted |
| SIGTERM | 0.14-0.33 s | 0 |
| SIGKILL | 5.0-5.6 s | 17-36 |
| SIGSTOP | 5.0-5.1 s | 23-25 |

An idle group of two saved nothing in 15 s.

Two such processes on all of 4,096 shards, with 8,000 tenants and about 55 appends a second, on a slow VM of that size, three runs each:

| | At first | With pauses that last from call to call, and looks at most four times in a patience |
|---|---|---|
| Idle: cores of the three nodes, which use 0.18 with no group | 1.6-2.0 | 0.5-0.8 |
| Idle: cores of each worker | 0.20-0.27 | 0.11-0.14 |
| An event's wait: median; longest | 0.03-0.04; 0.09-0.26 s | 0.03-0.04; 0.14-1.07 s |
| The longest after SIGKILL | 5.5-6.0 s | 5.6-6.0 s |

No event was missed, 9 to 21 were repeated, and the cursor had 27 KB. Each call had begun again at the shortest pause. The price of the change is the first event's wait after a quiet time.

Five runs of `torture` with a group made 45 late saves, all refused, and skipped no event. Three passed: seeds 7301 and 7302,
and `crashes` with 7305. Seed 7303 failed because the rig could not bind a new node's port, on a machine whose outgoing ports
overlap the spare ones. Seed 7304, with an archive, failed because the audit did not read back what it wrote before the
restore, which it now does. Neither was run again.
