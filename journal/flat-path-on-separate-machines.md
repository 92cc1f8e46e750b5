# What limits the flat path on separate machines?

**The question.** On one machine the flat steady path costs much less for each append. Loopback hides the network's cost and the hops, and on separate
machines [the prototype missed the latency limit at every rate](bytes-on-separate-machines.md). What does the product now hold on five four-core servers, beside BookKeeper
and the release before? Is its limit a thread, the cycle or the network, and does a shorter pause between flushes help there?

The smallest cluster that answers it is the target's five servers, and the four eight-core load machines that BookKeeper needs.

**The answer.** It served about 90,000 appends a second at most, and met the latency limit at no rate that we tried. No thread was full. The hops and one slow
follower were the limit. The release before and a shorter pause were not run: the hosts were too noisy to tell them apart.

## Method

AMD EPYC virtual machines, whose network runs through tunnels on their own cores. 4,096 shards, flat tenants, 2 KB events, no reads, TLS and syncs on, at commit `93f5a8e8`.
Each cell is one run of 10 measured seconds. In most steps the host took 12 to 40% of one server's time. We replaced the worst server after the first row.
Latencies are p50 / p99 in ms: for Hawser the range over the four load machines, and for BookKeeper their merged figures.

| | 30,000 | 60,000 | 80,000 | 100,000 | 140,000 |
|---|---|---|---|---|---|
| Hawser | | 21 / 73 to 77; 115 µs | | served 90,000, p50 125 | served 86,000 |
| Hawser, one network thread and trap limits of 1 | 10 to 16 / 23 to 37; 144 µs | 16 to 25 / 54 to 67; 104 µs | | served 86,000, p50 208 to 311 | |
| BookKeeper | | 8.6 / 1,327; 103 µs | 7.6 / 39; 83 µs | served 79,000 | |

With events of 64 bytes, Hawser served 120,000 a second at 18 to 21 / 67 to 75.

## What follows

- **A hop is dear under load.** At 70,000 a second, a bare TCP connection between two servers took 2.4 to 10.7 ms at the median, and 8 to 28 at p95. An append makes four hops, and
  BookKeeper's makes two. A disk write took 0.3 to 0.7 ms, so the sync is no longer the suspect.
- **Wrong guess: the loop would fill first.** It never passed 0.8 of a core.
- **One slow follower makes a cliff.** Whenever appends were refused and we read the logs, leaders were copying a backlog to the server that had lost the most time. The other four were a majority, and had idle time.
  After an overload, that went on at 70,000 a second.

## On one large machine

Five nodes shared 32 cores, at 100,000 appends a second with no reads and files in memory. `dd38d47e` and `b8c67c3e` ran in turn, three times, for 7 measured seconds after 14 of warm-up.
The host took time from the first run of `dd38d47e`, which also refused appends.

| | `dd38d47e`: µs an append | p99, ms | `b8c67c3e`: µs an append | p99, ms |
|---|---|---|---|---|
| Flat | 178, 126, 115 | missed, 19, 16 | 117, 111, 109 | 14, 15, 14 |
| Skewed | 184, 128, 113 | missed, 18, 16 | 119, 108, 108 | 60, 13, 13 |

**Wrong guess: what a one-core node saves, a large one saves too.** The two quiet pairs give 0.84 to 0.96 of the CPU, and the target is 0.6. All profiles that guided the work were of one-core nodes.
A large node has more threads and flushes twice as often. It has not been profiled since the change, and that is the next step.
