# Queueing a heavy tenant before the flush

## The problem, and how we knew

One tenant offered 205 MB/s of 16 KB events, which is 1 GB/s on the disk that five nodes share. Its neighbours' p99 was 90
to 162 ms in three runs, and a few of their appends were refused.

The wait was in what all tenants share. The door let the flooder have 2.7 MB in flight at each node, and all of it went
straight into the links and the log, ahead of whatever came next. Five such windows, written five times, are 67 MB. A probe
beside the cluster, which synced 4 KB every 4 ms, showed the same disk with and without that queue:

| | Disk, MB/s | The probe's p90 and longest sync, by second, ms | The nodes' longest collections, ms | Neighbours' p50 / p99 | The flooder |
|---|---|---|---|---|---|
| Before (`949b092`) | 834 to 1,172 | 2 to 7; 3 to 24 | 52 to 99 | 12 / 90 | 11,905/s, 4% refused |
| After (`7b28b84`) | 843 to 1,201 | 1 to 3; 2 to 7 | 20 to 30 | 8.0 / 19 | 11,276/s, 9% refused |

The probe never waited as long as the neighbours did, so most of their time was in the nodes' own queues and pauses. Each
row is one run. The first was the machine's first, and waited 89 s for its host against 25 s, so it overstates the gain.

The refusals had another cause. Tenants were counted in 1,024 slots, so 39 of the 40,000 shared the flooder's, and were refused
with it. Each tenant is now counted alone.

## Options

| Option | Neighbours' p99 | |
|---|---|---|
| Refuse whoever holds the most, past a fixed bound | 162 ms | The bound must cover a failover, so it is far too long a queue. |
| Lower that bound while [the quickest append](overload.md) is slow | 144 and 90 ms | A queue that comes and goes leaves some appends quick, so it probably never starts. |
| Lower it on any delay | not built | It would refuse in every failover, move and collection. |
| Hold a heavy tenant's excess before it is proposed (`FairQueue`) | 19 ms | Chosen. |

Holding back refuses nothing, so it can react within one commit and be wrong cheaply. Each commit scales the tenant's window
by the target delay over the delay that it met. The door's bound still decides who is refused.

Two rules keep it from costing throughput where there is no flood. A tenant may always have 64 KiB and an eighth of all that
is proposed, which is more than the largest of the skewed load needs. And a tenant that is alone on a node is not held.

## Limits

- Eight or more equal flooders are each within an eighth. That is overload, and is left to the door.
- A node sees only the neighbours that it leads.
- The queue is by bytes. A flood of tiny appends that fills the loop is held only once it has 64 KiB proposed.

The rule for the window [was later replaced](windows-follow-commit-time.md), because it starved a tenant when commits were slow.
