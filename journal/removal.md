# When a removal is complete

## The problem

Model-run trials of 0.1.0 left a removed node running, unchanged. It knew that it was removed, yet served a stale balance
to a revoked key for ten minutes, and relayed HTTPS for ever. `credential revoke` named no unconfirmed node, because it
never asked removed ones. And `node remove` returned while clients still believed the node. Its certificate is
[another entry](https-revocation.md).

## How a node learns of its removal

Peers close its links as they apply the order, and a node that was down never gets it. Erasing keys cannot be undone, so
the evidence must be as good as a delta's.

| Evidence | Why not, or why |
|---|---|
| One peer's `retired_key` refusal | One compromised node could erase the whole cluster's keys. |
| The signed order | An order can be signed and then refused, and any node that saw it could replay it. |
| Deltas, served up to the removal | A real proof. But a key that was stolen and retired a year before the removal would be sent a year of tenants' names. Serving only the last key in force leaves out the usual case: revoke, then remove. |
| A notice that the command signs after the commit | Missing if the command is interrupted, and for every removal by 0.1.0. |
| A majority of the directory's members, each over TLS | Built first. But a node that was down while most of the directory that it knows was replaced had nobody to believe. |
| **The directory's signed map, which clients use for routes** | Chosen once it existed. Any one node can give it, it follows handovers, and every client may see it anyway. |

The question goes to the client port. The peer port refuses the certificates of a retired authority during the handshake,
and a node that slept through a rotation has one. A node asks one other at a time, every 4.5 s once it has backed
off: after a power cut, 600 nodes are out of touch at once.

A client takes a map from any generation of the directory, because its lease will expose an old one. A node has no second
check before it erases its keys, so it refuses generations that it knows to have handed over.

## Thirty seconds

Lowering the constant was not enough. Three more things kept a node "in touch":

- It heard pulses but got no deltas. Now only peers that are not ahead count towards a shard's majority. Stopping whenever
  any peer is ahead would let one liar stop all its peers.
- Nodes that are cut off together count their distance to the directory up to 32, a hop for each pulse. Trust is shortened
  by a third of a failure timeout for each hop.
- The first simulator test found one that we had not guessed. A paused directory leader woke, pulsed "distance 0" once, and
  gave its fellow in the minority another 26 s. A node now advertises no distance while stuck, or just after a pause.

A node trusts its copy for 27 s, less the age that a pulse can have. The operator waits 30.

`credential revoke` cannot tell a dead node from one that is cut off, so it waits for both, and for a node removed in the
last 30 s. A refused connection looked like proof that the node is down, but a firewall refuses in the same way. If the
silent nodes are a majority of some generation, no wait settles it, and the command fails and names them.

## When no client believes a key

A client's lease needs a majority of a generation, perhaps an old one. So the command waits until, in each generation that
held the node and each of the directory's, those that have not heard and those that may lie are no majority. Then it waits
out the lease, 5 s, while the shards move.

Counting every node that ever retired a key as a liar would let one dead node block every removal after the first
`keys rotate --all`. So liars are the removed nodes and those whose keys this command retires. Where they are a majority by
themselves, as in a rotation of all keys, no wait helps against them, and the command waits only for the honest to hear.

## A retirement queued behind copies

A torture run failed on progress because a rotation took as long as 300 queued moves. The roster that wrote a key's floor
also added a move's learners, and so waited for its turn to copy. Floors and seats now go in a roster of their own first.
