# Small boxes, and many of them

[The runs](runs-at-scale.md) have the figures. This is how they came about. Every number is from one run on noisy machines.

## What could be had

The plan was 600 one-core boxes and load machines for them, then 1,000. At first the VM service gave at most 672 boxes, none
with more than one core, so 190 had to make the load for 480 nodes; `git log -p docs/scale.md` has those tables. Later it gave
600 and 60 four-core load machines. That run took most of the budget, so 1,000 boxes were never held.

Three runs were lost to our own scripts: loads that started before their tenants were made, a timed removal that gave no
order, and a start time too near for 24 load machines.

## Bottlenecks, in the order met

### Packed nodes timed each other out

600 nodes in three processes on 6 shared cores took 140 s to form, with 357,132 messages of stale terms. Each node
assumed a core of its own, and an answer within 600 ms.

| Change | Time to form | Stale messages |
|---|---|---|
| A limit on campaigns at once, with back-off | 71 s | 107,539 |
| `cluster up` also sets `cores`, and a failure timeout by nodes per core | 34 s | 1 |

### Every directory delta costs every node

Rotating those 600 keys had not finished after 70 s. The nodes' reports made about 140 deltas, and for each one every node
walked 4,096 placements and relayed it. The directory's leader now gathers reports for half a failure timeout. The
search for a node's peers, 6% of an idle node's CPU, is done once for each version instead of each second.

### Packets, not cryptography

Five one-core boxes at 2,100 appends and reads a second have the load of one box in the full design. The node took 25 to
30% of the core, the tunnels 20 to 25% and the kernel's disk threads 8%. Checking signatures was 12% of the node's part.

| Flush cycle | Median append, warm |
|---|---|
| Everything waits for a turn, each 2.5 ms | 13 to 19 ms |
| The same, each 4.2 ms | 15 to 17 ms |
| Each 5 ms; arrivals are taken at once; sealed frames wait for the sync | 16 to 17 ms |
| Each 5 ms; arrivals are taken at once; **sync first, then seal and send** (kept) | 10 to 11 ms, and 13 to 14 on slower boxes |
| The same, each 7 ms | 14 to 15 ms |

The third row was a wrong guess: acks are made by the next flush, so holding frames only delayed them. In the fourth, one
frame carries a node's new entries and its acks of what it has just synced.

A second wrong guess was that half the flushes would free much of the core. TCP segments sent fell only from about 10,000
a second to 9,000: the rest are clients' requests, which no node can batch, and bulk bytes.

### The compiler and the host

Whenever a box is fully busy, the host takes 10 to 19% of its time, and p99 is 50 to 100 ms. The C2 compiler is enough to
make it fully busy.

| Option | Result |
|---|---|
| Compiler threads at low priority | No gain: the box is still fully busy, and for longer. |
| Less inlining (kept) | C2 falls below 7% after about 45 s of load, instead of 55 s or more. |
| Much less inlining, and a 16 MiB young generation | No better. |
| G1, with a fixed heap | Young pauses like the serial collector's, 3 to 37 ms; p99 153 ms against 73. |
| Serial, 48 MiB young (kept) | Pauses of 3 to 6 ms every 2 s. Class loading forced one full collection of 80 to 160 ms, until `MetaspaceSize` was raised. |

The best seconds on five warm boxes had a p99 of 15 to 17 ms. No whole run came near that.

### Long queues

Offered twice its capacity, a box queued 32 MiB of appends, answered after 3 to 10 s, and spent up to 15% of its time
collecting. A node with under two cores now queues 4 MiB.

### Seventeen load machines, one seed

`bench` looked up 2,000 tenants at a time. Seventeen copies doing so were refused by one small node, and gave up. It now
asks for 128.

### Compiling the same code again

A thread-by-thread count, each second, beside the latency showed that nearly every bad second on five boxes had one of
three causes. Five boxes at 2,083 appends and reads a second; one run each.

| Cause | Seen as | Change |
|---|---|---|
| The compiler drops a method when it first takes a branch that it had left out | C2 at 6 to 12% of the core 80 to 105 s into the load | Compile all branches (`PerMethodTrapLimit=0`): 2.5% over seconds 40 to 110, then 0.2% |
| The young collector copies each new 22 MB memtable | A pause of 41 to 58 ms each minute | Allocate large arrays in the old generation |
| The first index file, whose code is still cold | p99 of 100 to 300 ms for some seconds, a minute into the load | None. The warm-up has to include it. |

After the first change, a warm cluster had a p99 of 17.7 ms and a p99.9 of 53 ms over 130 s, and most seconds had a p99 of
13 to 16 ms. Its worst window, 74 ms, held the collector's pause. That is the best run on separate boxes.

### Boxes that the host holds back

At 417 appends and reads a second, the median box spends its core so:

| Node's network thread | Log | Reads | Rest of the node | Tunnel | Kernel's disk and network workers | Not attributed | Idle |
|---|---|---|---|---|---|---|---|
| 21% | 4% | 2% | 1% | 13% | 7% | 18% | 34% |

Within the node, sending and waiting on sockets take 26%, checking seals 11%, the engine 11% and decoding 4%. A box that
is about a quarter slower than the median has no room left, and the host then takes 5 to 25% of its time. A fifth to a
third of the boxes were so in clusters of 15, and two thirds at 120, where each node also has more clients. They set
the p99. These were tried against it:

| Option | Result |
|---|---|
| The quick compiler alone | No compiler bursts, but the node takes 45% of the core instead of 25%: p99 84 ms. |
| Flush each 7.5 ms instead of 5 | 4 points more idle time, 3 ms more at p50, and the same p99 (47 against 44). |
| Flush each 3.5 ms | 5 points less idle time; p99 53 ms. |
| Look at the sockets at most once a millisecond | A seventh fewer wake-ups, no less CPU, and 5 ms more at p50. |
| Serve token reads on the network thread | No less CPU. |
| `SCHED_BATCH` | No difference: p99 64 against 58. |
| One replica set a node (kept) | 7 points more idle time: see [placement](placement.md). |
| Gather fully from 500 entries a second, not 1,500 (kept) | At 125 appends a second a box had synced 316 times a second, more often than at 417. Not measured again. |

**Wrong guess:** that the load machines were out of the picture. At 1,560 appends and reads a second each, they lost
up to 23% of their time too. Halving that did not bring the p99 down, though.

### Hundreds of JVMs on one machine

Twenty processes on two cores have the density of 300 on 32. At 780 appends a second, the C2 compiler took a third to a
half of both cores, and the cluster collapsed. Idle, a node took 37 ms of CPU a second, four fifths of it for pulses. A
pulse cost 135 µs, and the profile is flat: ten processes share a core's 1 MB cache, so each wakes to cold code.

| Twenty processes on two cores of a busy machine | Append p50 / p99, ms | Elections | Idle CPU of a node |
|---|---|---|---|
| Before | 881 / 3,473 | 42 | 4.9% |
| The quick compiler alone | 132 / 342 | 0 | 3.7% |
| And one replica set, and a failure timeout of 3 s | 73 / 164 | 0 | 1.2% |
| And huge pages (kept) | 63 / 151 | 0 | 1.3% |
| And a flush each 40 ms instead of 20 | 74 / 204 | 0 | |
| Sleeping between flushes, deaf to the sockets | 95 / 175, with a quarter less CPU | 0 | |

The real 300 then served only 5,503 and 10,023 of 12,500 a second, and we blamed the cost of an append. That was a **wrong
guess**. At the same density, 75 processes on eight cores served twice their share on the same CPU: a flush costs much and an
entry little, so the nodes fill the machine at any rate. What fell behind was the load's one thread, among 475 runnable ones.
With eight threads, [all is served](runs-at-scale.md#many-nodes-on-one-machine).

The tail is still missed. A node's profile is flat: SHA-256 8%, system calls 16%, signatures 5%, and the rest is quickly
compiled code on cold caches. These ran on two such machines, whose speeds differ.

| 75 processes on eight cores, 3,125/s | First machine, p50 / p99 | Second |
|---|---|---|
| Before | 114 / 251 | 122 / 297, with eight load threads |
| The optimising compiler, after 130 s; it still took a fifth of the machine | 115 / 272 | |
| More inlining by the quick compiler | | 199 / 676 |
| SHA-256 from the signature library (kept) | 91 / 208 | |
| And a pause between flushes that grows when the loop is a quarter of it late | | 79 / 167 |
| Or a sixteenth (`b1576dd`) | | 69 / 131 |

On one-core boxes both growing pauses did harm: p99 272 and 540 against 139, from a cold start. So the rule went, and the
longest fixed pause became 30 ms instead of 20, which is about where the log writer's share says that it had settled.

### Warming up ahead of time

JDK 25's start-up cache can hold method profiles. We added 12 s of load to the rehearsal that makes it, and had the compiler
start from those profiles (`-XX:+SkipTier2IfPossible`). Two clusters of 15 boxes then took 6,250 appends a second.

| | C2 time of a node in the first 70 s of load | p99 over 145 s |
|---|---|---|
| Classes only (kept) | 8.7 s | 245 ms |
| With those profiles | 5.0 s | 1,019 ms |

The compiler's work comes sooner, when the node can least afford it; the second cluster's load machine also used that cache.
After a restart the two were alike. What helped was to [keep leadership away](election-storms.md#leadership-returned-to-a-node-that-was-swamped)
from a node until it has time.

### What grows with the cluster

On 480 boxes the p99 with no fault was 1,057 ms, against 151 on 120. A node's own cost does not grow:

| Boxes, at 417 appends and reads a second | 15 | 60 | 120 | 480 | 600 |
|---|---|---|---|---|---|
| Network and replica thread, % of the median box | 21 | 20 | 20 | 18 | 21 |

Three other things did:

- **Saturated load machines.** At 480 they lost 22% of their time to the host, and at 120, 11%.
- **Clients for each node.** On 30 boxes, 192 connections a node instead of 4 took the median second's p99 from about 55 ms to
  about 115. The tunnel and the host pay for each packet. At 600, the median box lost 10% to the host, against 2% at 60.
- **[Elections with no fault](election-storms.md#elections-with-no-fault).** With two causes mended, terms rose by 5,663 on 600
  boxes, of which the faults explain about 3,300. The longest stall fell from 33 s to 12.

### One node left on its old key

On 480 boxes `keys rotate` gave node 196 no key. The command asked each node once for its next public keys, and never again
if that failed; this box had restarted, and had 5% of its time idle. It now asks again whenever the node answers `status`.

## Not solved

- **A leader whose core is full.** Its appends wait for seconds, and a scan or a copy is enough to fill it. Its stacks then show
  ordinary work and answers to pings, which every waiting client sends ten times a second. Moving its shards away
  [did not help](election-storms.md#leadership-returned-to-a-node-that-was-swamped), since its peers have little room either.
- **Refusals in a fault.** A small node queues about a second of appends, and refuses the rest. The client does not retry those.
- **250,000 a second on 60 cores.** On 15 four-core boxes, the tunnel's daemon and the kernel's workers took a fifth of the
  CPU, and the boxes refused appends while 12 to 35% idle. We did not profile that run.
- **A directory change at 2,000 packed nodes.** Applying one costs a node under 1 ms, two fifths of it in walking the
  placements. [The rest of the 2.6 s](six-hundred-nodes.md#a-nodes-cost) was found later.

## What 10,000 nodes would take

None of this is measured.

- **A directory in parts.** Every node holds all tenants and placements, and walks the placements for each delta. It
  would keep its own shards' and an index by node, and start from a signed snapshot instead of replaying every delta.
- **Rotation in waves.** Each node checks about three signatures for every other node's new key: 30,000, or some
  seconds on its loop.
- **Status by relay.** One command cannot hold 10,000 connections and reports. Nodes would sum them along the overlay.
- **Clients near their shards.** A client with a connection to every node sends each request in a packet of its own.
- **Compiled code at start.** Profiles alone do not spare a small node its first minute of compiling.
