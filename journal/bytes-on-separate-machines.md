# Must format 4 send fewer bytes?

**The question.** On one machine, a prototype of the flat steady path holds more than twice Hawser's rate. On separate machines each event also crosses the network
five times, which loopback hides. Does the prototype hold twice BookKeeper's rate on five four-core servers? If not, do payloads to only a majority, erasure coding or fewer acks
get it there? Either of the first two would change format 4, so this is asked before building it.

The smallest cluster that answers it is the target's five servers, and four eight-core load machines. With three, BookKeeper's load was the limit.

**The answer.** No variant came near twice BookKeeper within the latency limit, and none held the limit at all. Fewer bytes shortened the tail, and did not
change that. So [format 4](format-4.md) keeps whole payloads on every member.

## Method

One set of AMD EPYC virtual machines, whose network runs through tunnels on their own cores. 4,096 shards, 2 KB events, no reads, TLS and syncs on. The
prototype is from outside this repository and has only flat tenants; BookKeeper's load was skewed. The prototype reused a log file of 512 MB for each loop, and warmed for 24 s.
Each of its steps is one run of 6 measured seconds, and each of BookKeeper's one of 7. Each variant ran once, with a turn of BookKeeper before them and one between.

**The host was busy.** In the prototype's steps it took 2 to 24% of one server's time, and up to 31% of one load machine's. That was not recorded in BookKeeper's turns.
So the CPU figures are firm, and the tails are rough. A first pass of the prototype left no report, because our script ended its loads too soon.

## Results

| BookKeeper, /s | p50, ms | The worst 5 s window's p99 at any load machine | Servers' µs an append |
|---|---|---|---|
| 40,000 | 6.4 to 7.2 | 14 | 114 |
| 60,000 | 8.3 to 8.5 | 19 | 90 |
| 80,000, twice | 8.4 to 10.8 | 26; 102. The other three machines had at most 20; 22. | 71; 74 |
| 100,000 | 8.5 to 12.2 | 30 | 62 |

For the prototype a cell is p50 / p99 in ms, then the nodes' µs an append and the whole machines'. Its p99 is the median second's, at that second's worst load machine, which is laxer than the limit.
It flushed every 3.6 ms.

| Prototype | 80,000 | 100,000 | 120,000 | 160,000 |
|---|---|---|---|---|
| One loop | 18 / 56 (46, 134) | 36 / 275 (41, 114) | served 118,000 | served 130,000 |
| Two loops | 24 / 111 (59, 145) | 21 / 147 (49, 126) | 33 / 160 (45, 116) | served 158,000 |
| and payloads to a majority | | 18 / 42 (45, 121) | 21 / 62 (41, 107) | 35 / 94 (34, 84) |
| and coding, three of five | | 17 / 43 (50, 115) | 19 / 52 (41, 99) | 27 / 97 (35, 83) |
| Two loops again, in a quieter minute | 13 / 26 (55, 154) | 18 / 68 (51, 132) | 27 / 69 (45, 113) | |
| and payloads to a majority | | | 15 / 42 (38, 104) | 23 / 90 (33, 84) |
| and coding | | | | 21 / 75 (35, 82) |

At 60,000 its p99 was 42 with one loop, and 59 with two. Flushing every 1.5 ms at 80,000 gave 13 / 48 and 15 / 71, for 3 to 4 µs more.
The second run of two loops was meant to price acks to leaders only. Every node led, so the switch changed nothing, and the run shows the noise: up to four times in the p99.

## What follows

- **Wrong guess: BookKeeper's capacity is 40,000 to 60,000.** With a fourth load machine it held 60,000 with room, and missed narrowly at 80,000 and 100,000. Its bookies used six of their 20 cores.
  Twice its capacity is at least 120,000, and may be 160,000 or more.
- **The prototype's throughput is enough, and its latency is not.** It served 140,000 with a quarter of each server idle.
- **The node's own CPU is under half of the cost.** The tunnels and the kernel's disk work take 70 to 100 µs more, and sending half the bytes saved only 5 to 17 of the total.
- **The suspect is the cycle.** The prototype, like Hawser under load, syncs and only then sends its entries and acks, one cycle at a time. An append waits for a cycle at its leader and
  then for one at a follower, and a stolen slice at the leader holds all of it. BookKeeper's client sends at once, and takes the quickest three of five. This is not traced. Price sending
  before the sync, acking as each sync ends, and a second sync in flight, before pricing bytes again.
