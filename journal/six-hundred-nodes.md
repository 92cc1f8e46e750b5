# What grows with the cluster

**Problem.** Nothing had run above 60 nodes since release 0.1.0, and the client's trust, health and copies had been rewritten since. Then, on 600 boxes,
`status` took 4 s and a removal 4.8 s to arrive, and nobody knew why a change took 2.6 s to reach 2,000 packed nodes.

**Method.** 600 nodes, 120 to a process, on five eight-core virtual machines, with 4,096 shards and 40,000 tenants. A sixth machine ran the load and the
commands. Fifteen nodes share each event loop, so whatever every node does at once takes fifteen times as long as on boxes. That makes a good magnifier, and a poor
forecast: those stalls also caused elections, which the runs on boxes do not show. Each figure is one run unless a range is given.

## A node's cost

Sampled CPU of one host, divided by its nodes, in warm code:

| For each node | ms | Mostly |
|---|---|---|
| Rotating 600 keys | 170 | Three signatures for each key: the order's certificate, and the report's certificate and seal |
| 300 moves | 80 | Three signatures for each finished move |
| A removal | 25 | Planning the replacements, which walks every shard |
| Any change of the map | 5 | Finding its own peers, and hashing the map for the head |
| No change | 0 | A node has about eight links at any size, and answers one question from each client every 2 s |

**That is the 2.6 s.** Every node applies a change on its loop, and 2,000 nodes on 8 cores at 10 ms each is 2.5 s. It was the packing, and no fault of the relay. Here
a remark reached 600 nodes in 0.24 to 0.85 s and 1,000 in 0.41. A revocation was refused by all 600 after 0.27 to 0.34 s, and a removal after 1.4 s, which includes 0.4 s
of the cold tool and fifteen plans in a row.

Only one thing grew faster than the cluster: the map of distances to the directory looked each node up in a list. And a node kept a verifier for every key that it had
ever seen, which is 600 more with each rotation. Both are mended.

## The operator: a roll call

`status` took 4.7 to 5.4 s. A third of it was checking 600 certificates in a JVM that has no time to compile, and a rotation asked every node for its report again and again while it waited.

| Option | |
|---|---|
| More threads for the handshakes | The smallest change, but the operator still needs a path to every node, and cores. Not built. |
| One member of each set asks its peers | A fifth of the connections, and still one for every five nodes. |
| Nodes sum their reports on the way | Least traffic, but one member could then speak for its subtree. A forged answer to `next-keys` would get a thief a certified key. |
| **Flood the question over the links that exist, and send each sealed answer back by the way it came** | Chosen. The operator checks each seal against a directory that a majority confirms *afterwards*, so it needs no lease and no clock. |

A node whose answer is missing is called directly, as before. So a liar on the path, a cluster at level 1, or a directory with no majority costs time and nothing else.
Clusters of up to 32 nodes are always called directly. The price is that one node takes in every report, about 2 MB.

| 600 packed nodes | Before | After |
|---|---|---|
| `status` | 4.7 to 5.4 s | 1.3 to 2.0 s; 1.6 to 1.7 at 1,000 nodes |
| `credential revoke` | | 1.8 s |
| `keys rotate --all` | 33 s, at 4,167 appends a second | 23 to 26 s, at 600 or none |
| `shards move --count 300` | 19 s, at that load | 11 s, at this |

The rotation also gave eight orders and was retired in three records. Each made new routes for every client, and each retirement a configuration in most shards. It is now one order and
one record; the figures above have the first of those changes only.

**The rotation misses its 15 s.** On 15 boxes under full load it took 15.5 and 16.9 s. Moving 120 callers a few at a time takes 7 of them, and outlasting the leases 5. The rest
is the command's start, two commits, and two timers of a second. Packed, each large record also waits for fifteen nodes at every hop.

## The client

One process at 4,167 appends and reads a second over 600 nodes took a core. An eighth of that was leases: a thread remembered its verdict for each shard and node,
and among 4,096 shards seldom met one again within a round. So nearly every call took the lock on the rounds, twice. The verdict is now kept for all shards with the same members, unless a witness
says that some shard has moved.

`bench` looked up its tenants at whichever nodes it had connections to. With 60 load machines that would have been 2.4 million lookups at a few boxes, so it now greets every node first.

## Rehearsing the customer's test

`bench/boxes` ran [the whole test](../bench/README.md#the-customers-whole-test) twice on 15 one-core boxes. Both histories kept every promise, and twice the rate was served with no
refusal both times. The rehearsals changed the script in two ways:

- **Frames in flight.** A box sends only about 300 frames a second to its peers, so 50,000 in flight need a delay. Two zones at 300 ms refused 11,400 calls. Every
  machine at 100 ms refused 5,100, at a median of 440 ms, while the median box still had idle time. Counting requests and replies too, 45 ms is enough. The refusals are a finding of
  their own: the customer's load is not carried at a round trip of 200 ms during a rotation. We suspect the tenants' windows, and did not confirm it.
- **The history's audit** reads and exports everything at once. In the first run it held a box's core for 10 s and made four calls fail, so
  scans that come together are not yet paced well enough. It now runs after the load.
