# Rotating keys under 7,200 connections

**Problem.** On 60 one-core boxes at the customer's load, with 120 client connections to each, `keys rotate --all` held up every shard. For five seconds the p99
was 1 to 3.9 s, and a shard stalled for 4 s. With 12 connections to each node it had not shown. The boxes were 16% idle meanwhile, and wrote half as much as usual, so they were not the limit.

The nodes changed keys at second 213, with little effect. The stall began at 215, when clients heard that the old keys were retired. A client then closes each connection that shows
such a key, and drops every confirmation that one gave. So each had no connection and no lease, and needed 900 handshakes and a round before it could send anything.

| Option | |
|---|---|
| The client keeps using an old connection while it opens the next | It would believe a retired key. |
| The node proves its new key on the old connection | No handshake at all. But whoever took the old key from memory has that connection's keys too. |
| Rotate a zone at a time | Five retirements of 5 s each, and every leader's callers still stop. |
| A message that tells clients to renew | Smoothest, but a new message, and no help to the last release's clients. Added [later](#asking-before-closing). |
| **The node closes its old connections one by one, and only then reports that the new key is in use** | Chosen. Each caller pays one handshake, and no lease lapses. |

[On 60 boxes](sixty-boxes.md) the rotation's worst second fell from a p99 of 3,850 ms to 635 to 1,270 in five runs, and it took 18 to 22 s in place of 15.

The report is what retires the old key, so a rotation takes up to 9 s longer. A revocation waits for nothing. A connection that has given an order is left to the old sweep, since the command that
rotates may be using it.

## Asking before closing

A closed connection loses its requests in flight. Until the next is open, an append goes to another member, is sent back, and waits for its retry. At 18 connections a second that
can touch 4% of a node's appends, which is enough to set the p99. So the node now asks first, with a reply that older clients ignore, and closes a second later. The client
sends on the old connection until the new one is open, and judges every reply by the older key until that connection has drained.

Two sets of five one-core boxes ran side by side at the customer's load, one with each build, and rotated twice. The p99 is the median second's, in ms.

| | The 25 s before | The rotation's first 11 s: first; second | Worst second: first; second |
|---|---|---|---|
| Closing | 28 | 80; 89 | 224; 319 |
| Asking | 43 | 103; 67 | 786; 160 |

**Against each set's quiet p99 that is 2.4 and 1.6 times, in place of about 3, but the boxes differed and it is one run.** The first rotation's worst second came before any caller had moved far. In those 1.5 s a node makes its keys and TLS contexts, shakes hands 16 times with
its peers, and compiles some 130 methods: about 250 ms of a core that had 20 to 30% to spare. The slowest box had no idle time and lost 16% to its host. A node now replaces its links one by one, over two seconds.

Two more changes followed, and neither was priced by itself on boxes. Callers are moved as fast as the node's room allows, from 33 a second down to 6. At first any room over 30% got the full rate, which filled such boxes within a second; it now takes 60%. And certificates' signatures are checked in native
code (`NativeEcdsa`): the JDK's own took 0.9 to 1.1 s for the first 60, while it was interpreted, and the native one takes under 0.1 s.

## A client that is short of time

On 450 machines, one client that had lost half its CPU to its host had 1,601 calls fail in a rotation. We copied that with the real client and 450 stand-in nodes, which had
real client ports and answered from memory. The client had three threads, 1,350 connections and 2,000 appends a second. It ran on one core, and was stopped for 20 ms in every 40.

The nodes asked within 6 s, and the client began every handshake at once. It fell a second behind, so the nodes closed their old connections, and it then took them for
failed and tried other members and tunnels. A third of its profile was the compiler.

| Option | |
|---|---|
| Every node waits longer for every connection | Not built. One idle tunnel or frozen client would slow each rotation. |
| A fixed pace of handshakes | Not built. It would slow the rotation for clients that have time. |
| **The client answers with a ping, for which the node waits 15 s. It rests between handshakes as its timers run late** (`Renewals`) | Chosen. It needs no new message. An older node still closes after a second. |

| Two runs each, on a busy machine | The slowest call | Handshakes | Until every key could be retired |
|---|---|---|---|
| Before; the second run was profiled, and cut short | 7.1 s, and one timed out; over 6.5 s | 1,783; over 1,541 | 8 s |
| After | 1.3 s; 0.8 s. None failed. | 1,355 | 19 s |

Its calls take 70 ms otherwise, so the rotation still shows. It has not been run against hundreds of real nodes.

Two things would have held up every rotation for those 15 s. A node's probe of its peers' client ports pings all the time, and now connects again when asked. And a
connection that owes a long poll never drains, so the client closes it a second after its successor has opened.
