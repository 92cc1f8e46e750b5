# The first seconds of a slow disk

## The problem, and how we knew

`slow-disk` adds 100 ms to each of one node's syncs, at 30,000 appends a second. The limit held once that node had handed
over its shards. Before that, appends were refused and a shard stalled for up to a second. Yet a commit needs three of five
disks, and not its leader's.

CPU was not short, so the profile that mattered was of the node's queue of writes, logged at each tick:

- The node takes in about 70 MB/s, four fifths of it as a follower. A group holds 4 MiB, so the disk now carries 40 MB/s.
- A new segment costs several syncs of its own, during which nothing drains for about 400 ms.
- At 32 MiB the node refuses appends and stops reading frames. So it sees no acks, and can neither commit nor finish a
  hand-over. In one run it had handed over 646 of 820 shards, and sat on the rest for over a second.
- `SlowNodeDetector` needs about 1.3 s to be sure that the node is slow.

## Three designs

Six seconds from the first slow sync, with a new cluster each time and the builds in turn. Each cell lists the runs.

| Design | Refused | Stall, ms | p99, ms | Limit held |
|---|---|---|---|---|
| None | 5,505; 4,663 | 731; 1,027 | refused | 0 of 2 |
| A. Groups of 32 MiB (`2f9af09`) | 170; 234; 193 | 44; 179; 192 | 14; 26; 23 | 1 of 3 |
| B. Hand over once writes have piled up for 200 ms (`dd26477`) | 204; 66; 179 | 217; 214; 316 | 15; 17; 22 | 1 of 3 |
| C. Decline other leaders' entries, until the queue is down to a quarter | 385; 502 | 231; 125 | 24; 23 | 0 of 2 |
| A and C | 15; 170 | 37; 67 | 15; 15 | 2 of 2 |
| A and B | 0; 0 | 62; 68 | 17; 17 | 2 of 2 |
| **C, until the queue is nearly empty** (`093f53b`) | 0; 0 | 64; 71 | 15; 16 | 2 of 2 |

A lets the disk keep up, until the next segment. B loses a race: 820 hand-overs take 600 ms, and the queue fills sooner.

We chose C. A and B together did as well, but would hold 820 elections for any stall of 300 ms under load. With C the node
goes on committing through such a stall, and hands over only if its disk stays slow. It declines a run as it does when its
disk is full, and only for a shard whose other members are a majority that is keeping up. So when all disks stall together,
or two members are down, it takes everything as before. A node that leads nothing also does, since a paused link wastes less.

**Wrong guess.** We expected that resuming at a quarter of the queue would keep the replicas more level. But everything
that was declined is then asked for at once, and appends were refused again.

**Afterwards.** On another machine, where the p50 is 6.5 ms and not 4.2, [three runs](runs-on-one-machine.md#faults-and-overload) held
the limit once. The stalls and nearly all refusals were gone. The worst window was still over 25 ms in two, and we did not trace why.

**Left alone.** Making the next segment ahead of time would remove the longest gap. A segment is named after its first
address, which is not known ahead, so the rename and the folder's sync would remain.
