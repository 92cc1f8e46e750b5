# K16: `moves` and `frames-in-flight` stalled outside any fault (traced to a lack of cores)

- **Found by.** Torture, on 32 cores. Seeds 20270201 and 20270202 showed it again, for 7.4 and 9.6 s, with no client error.
- **Where.** In the load's first seconds, and only in its Java client. In `moves`, single attempts at the nodes took about 0.1 s throughout, while the client's calls took 5 s at first and 0.2 s after eight seconds. No node logged a shard that waited to commit.
- **Cause.** The client has one thread. In those seconds it runs uncompiled, looks up 4,096 tenants and signs a pass for each key and node, while 15 new JVMs compile too: the nodes report about 15% of room.
- **Measured** on six cores, with five nodes and 2,048 shards. In the first 14 samples, a second or so apart, that thread ran for 2.8 s and waited 13.2 s for a core. It was hardly ever idle, so it was waiting for no timer, lease or node.
  Its profile was flat: passes took a fifth, and sweeps a quarter.
- **During the faults,** `moves` stalled for at most 1.7 s once that start was over. `frames-in-flight` showed [hand-overs over slow links](hand-overs-on-slow-links.md), which are fixed.
- **On 8 cores** `moves` fails appends, and on 32 none. [That machine is full before the fault begins](../a-crowded-machine.md).
- **With the fixes,** on six cores, `moves` ran once with seed 2702, 7 nodes, 384 shards and 200 appends a second. The rotation ended, and one append failed, in a stall of 10.5 s. The nodes reported no core to spare, and a commit took 600 to 800 ms.
  That shard's hand-over was contested. It took about five terms, with two of its voters hearing everything 2 s late. [The simulator showed why](slow-elections-never-end.md), and that is fixed.
