# The loop waits for memory

The prefetching described here was deleted when [blocks](blocks.md#what-it-gained) replaced the path that it served.

## The problem, and how we knew

The one thread that owns a node's replicas spent 12 to 16 µs on an entry, for very little arithmetic. The profile
was flat, and the time sat on first reads of fields. The virtual machine has no hardware counters, so we measured its
memory with a pointer chase in C:

| Working set | One read after another | 8 at once | 32 at once | In order |
|---|---|---|---|---|
| 1 MB | 9 ns | | | |
| 8 MB | 176 ns | 22 ns | 5 ns | 1.5 ns |
| 128 MB | 194 ns | 26 ns | 8 ns | 2.7 ns |

A line that another core had just written cost about 270 ns. So past the 1 MB of L2 there is in effect no cache, 4,096
replicas never fit, and an entry took as long as some 70 misses. Misses that do not depend on each other are nearly free.

## What we tried

The machine was shared with builds and tests, and one build's cost moved by a third between runs. The comparisons that we
trust put both variants in one cluster, on different nodes. Costs are µs of one node's CPU for an entry.

| Change | Result | Kept |
|---|---|---|
| Read a frame's replicas ahead, each to its full depth | Loop 15.5 and 16.3, against 16.2 to 16.5 without | no |
| The same, one depth at a time across the batch, each shard once a turn | Loop 7.3 to 7.8, against 8.1 to 8.4, at 70,000/s; 8.9 to 9.1 against 9.8 to 10.0 at 50,000/s | until [flat lists](#flat-lists) |
| The log writer encodes and indexes, and the loop only queues | With the two rows around it, the loop went from 15.6 to 11.0 at 40,000/s, in separate runs | yes |
| Short messages are encoded once, on the loop (`EncodedMessage`) | Encoding on the network threads fell from 4.8% of the profile to under 1%; the loop gained 1% | yes |
| Positions as numbers in a ring (`RecentPositions`) | Late acks no longer ask the store, which was 2% of the profile | yes |
| Tenants' hashes beside the table's slots | Tenant lookups fell from 4.5% of the profile to about 2% | yes |
| Token reads on the network thread (commit `c6d49e5`) | Whole node 37.8 and 38.1, against 38.8 to 39.7. A read that missed memory would stall other connections. | no |
| The parallel collector, whose write barrier has no fence | Loop 15.1 against 15.6, in separate runs | no |
| Sockets on Netty's io_uring | The quick build's nodes never linked. We did not find why, and committed nothing. | no |

**Wrong guess.** From the table above we expected reading ahead to halve the loop's cost. It gave 9%. The first form gave
nothing, probably because a chain of dependent reads fills the processor's scheduler before the next chain starts.

**Wrong guess.** We took the loop for the whole problem. Moving the store's work off it raised the rate at which it
saturates, and left the total where it was: the same misses now happen on the log writer.

## Flat lists

We next blamed the tail at 70,000 a second on cold JVMs and on the collector. Twelve clusters on two quiet machines, most
with their logs in memory to keep the disk out of it, said otherwise. One run each, with reads:

| Cluster | The busiest loop, busy | p99, ms |
|---|---|---|
| Default, warmed for 12 s | 70% | 21 |
| Warmed for 30 s | 81% | 51 |
| Warmed for 35 s, six collector threads | 69% | 19 |
| Four collector threads | 83% | 102 |
| Generational Shenandoah, no pause over 10 ms | 81% | 41 |
| Twenty nodes of one thread each, **at 100,000 a second** | 84%, sockets included | 77, all but 97 served |

The tail follows the busiest loop, and that depends on which of the host's cores it got: the same build cost 9.7 to 11.3 µs
an entry. A late loop also cost more for each entry, since it read ahead for 16 whole frames, which is more than the cache
holds. The last row is about what several loops on a node could give: much the same 236 µs an append, and with the load 27 of the 32 cores.

| Change | Result, in one cluster with the older build on two nodes |
|---|---|
| Read ahead 32 messages at a time; positions only as numbers; no compare-and-set in the store's queue | No gain: 9.5 and 10.0 against 9.8 and 10.3. The work on acks fell from 15% of the loop to 6%, and reading ahead rose from 19% to 39%. |
| Each replica lists its objects in one array, and the network thread lists each message's (commit `4de3a6d`) | 7.8 to 8.3 against 10.0 and 10.7; then 8.1 and 8.7 against 9.2 and 9.7 |

Walking the objects by depth took about a hundred instructions and several branches for each replica, so the processor
had only two or three replicas in flight. A list takes about six instructions for each miss. Reading ahead is still 31% of
the loop, and the store's queue 6%. The older nodes had been restarted and the newer had not, which may bias these figures.
A comparison of whole clusters was void: the machine waited 150 to 480 s for its host in each one-minute run.
With this and the flag below, 60,000 a second held the limit in six runs of six, where it had held in none. Those runs also
had a new cluster each and memory touched beforehand, so the shares of the gain are not known.

Flags, each on one or two nodes of a cluster at 30,000 a second, in µs of the whole node for an entry:

| | With | Without | Kept |
|---|---|---|---|
| The JVM's own limits on leaving out rare branches, instead of compiling all | 39.4 to 40.3 | 42.0 to 43.8 | no: the first move discards too much code |
| Leaving them out once for each method | 41.5, 41.7 | 44.2, 44.9 | on nodes with four cores or more. After a kill their loops were no busier, and the compiler took up to a second more. |
| Allocation that prefetches further ahead | 44.3, 44.6 | 44.2, 44.9 | no |
| The parallel collector | 44.6, 43.3 | 44.2, 44.9 | no |

A full collection after start-up cut a restarted node's first two pauses from 87 and 56 ms to 44 and 48, and took 147 ms
itself. It was not kept. Part of those pauses is the virtual machine: its first touch of memory costs 0.88 s a gigabyte, and
later ones 0.04.

## Threads that wait for a core

With half of 32 cores idle, a node's threads still spent 1.3 seconds a second runnable and not running
(`/proc/PID/task/*/schedstat`). The guest kernel puts a woken thread on its waker's core, and lets it go first. At 80,000
small appends a second on 24 cores, one run each:

| | Served | p50, ms | The loop waits for a core |
|---|---|---|---|
| Default | 77,227, the rest refused | 32 | 19% of the time |
| Two network threads instead of four | 75,201, the rest refused | 48 | 17% |
| Each loop pinned to a core of its own | 79,864 | 10.8 | 1% |
| `SCHED_BATCH` for the process | 79,815 | 10.6 | 7% |

We took `SCHED_BATCH`, which needs no privilege and no plan of the machine's cores.

Data connections had also gone to whichever network thread was next, in turn with pulse connections and clients, and
the busiest was at 56% while the mean was 31%. Peers now have threads of their own, and each keeps its thread.

## Pauses

G1 answered a pause goal of 10 ms by shrinking the young generation to 130 MB, and paused for 5 to 17 ms twice a second.
But what survives is each replica's newest seal and the requests in flight, which is the same at any size. With 1 GB it
paused every 2 s, for 18 to 31 ms while long-lived objects were still being copied, and mostly for 6 to 20 ms once those
were tenured at the first collection. A kept seal was then cut from about a dozen objects to three.

## One thread for everything

At 2,000 appends a second the latency is a chain of about fourteen wake-ups and a sync. One run each (commit `48b0b4e`):

| | p50 / p99, ms | CPU µs an append |
|---|---|---|
| A pause of 120 µs between flushes | 1.9 / 8.3 | 3,668 |
| No pause | 1.7 / 2.8 | 3,712 |
| No pause, and one thread for sockets and replicas | 1.3 / 4.9 | 2,127 |

Neither reaches 1 ms. One thread would hold a node to one core, so only a node that has one core runs that way. We dropped
pauses under 250 µs.
