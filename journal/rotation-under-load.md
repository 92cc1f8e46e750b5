# Rotating keys under 7,200 connections

**Problem.** On 60 one-core boxes at the customer's load, with 120 client connections to each, `keys rotate --all` held up every shard. For five seconds the p99
was 1 to 3.9 s, and a shard stalled for 4 s. With 12 connections to each node it had not shown. The boxes were 16% idle meanwhile, and wrote half as much as usual, so they were not the limit.

The nodes changed keys at second 213, with little effect. The stall began at 215, when clients heard that the old keys were retired. A client then closes each connection that shows
such a key, and drops every confirmation that one gave. So each had no connection and no lease, and needed 900 handshakes and a round before it could send anything.

| Option | |
|---|---|
| The client keeps using an old connection while it opens the next | It would believe a retired key. |
| Rotate a zone at a time | Five retirements of 5 s each, and every leader's callers still stop. |
| A message that tells clients to renew | Smoothest, but a new message, and no help to the last release's clients. |
| **The node closes its old connections one by one, and only then reports that the new key is in use** | Chosen. Each caller pays one handshake, and no lease lapses. |

[On 60 boxes](sixty-boxes.md) the rotation's worst second fell from a p99 of 3,850 ms to 635 to 1,270 in five runs, and it took 18 to 22 s in place of 15.

The report is what retires the old key, so a rotation takes up to 9 s longer. A revocation waits for nothing. A connection that has given an order is left to the old sweep, since the command that
rotates may be using it.
