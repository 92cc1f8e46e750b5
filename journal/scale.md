# Small boxes, and many of them

[Scale](../docs/scale.md) has the figures. This is how they came about. Every number is from one run on noisy machines.

## What could be had

The plan was 600 one-core boxes, then 1,000. The VM service refused the first two requests, of 19 and 18 boxes, and later
one for 543. Two requests for about 110 were each met in part. That left 185 one-core boxes, for 20 minutes.

The 15- and 60-box table is from commit 4bc2db9, the 600-node run from bffe66e (before a rebase), and the 185-node and many-process runs
from 7655a66. A Zipf run on the 185 boxes was void: three of its seventeen parts started late.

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
collecting. A node with under two cores now queues 4 MiB. The 15- and 60-box figures are from before that change.

### Seventeen load machines, one seed

`bench` looked up 2,000 tenants at a time. Seventeen copies doing so were refused by one small node, and gave up. It now
asks for 128.

## Not solved

- **Hundreds of JVMs on one machine.** 300 processes collapsed at 12,500 appends a second, at a load average over 500,
  while 2,000 packed nodes served on a quarter of the cores. The likely cause is that each process compiles the same code
  for itself: at 20 s each, 300 need all 32 cores for three minutes. It was not profiled, and there was time for one run.
- **Copying is not paced against live traffic.** Moving 300 shards saturates small boxes.
- **Leaders on slow boxes.** The tail belongs to a few boxes, which keep their share of leaders.

## What 10,000 nodes would take

None of this is measured.

- **A directory in parts.** Every node holds all tenants and placements, and walks the placements for each delta. It
  would keep its own shards' and an index by node, and start from a signed snapshot instead of replaying every delta.
- **Rotation in waves.** Each node checks about three signatures for every other node's new key: 30,000, or some
  seconds on its loop.
- **Status by relay.** One command cannot hold 10,000 connections and reports. Nodes would sum them along the overlay.
- **Clients near their shards.** A client with a connection to every node sends each request in a packet of its own.
- **Compiled code at start.** A small node should not spend its first minute compiling.
