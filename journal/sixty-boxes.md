# Sixty boxes through the fault script

The customer at a tenth: 60 one-core virtual machines, 410 shards, 25,000 appends a second, each read back, from 120 connections to each node
([the script](../bench/README.md#the-fault-script)). Eight four-core machines made the load. At `48d06e0`, with a tenth of the connections, 243,000 calls failed and a shard stalled for 59 s.

## The runs

Each is one run, of the build that the one before had led to. They are on three different sets of boxes, which differ in speed, so compare the causes and not small differences. Runs 2 to 4 had one
more log line each second. A p99 is the median second's, in ms, and must be within 1.5 times the quiet one. Every history kept every promise.

RUNS

## Bottlenecks, in the order met

| Run | Seen | Cause | Change, and what it gained |
|---|---|---|---|
| 1 | Every shard waited up to 4 s in the rotation, on boxes with idle time. | All 7,200 connections and every lease ended at once. | [Callers move first](rotation-under-load.md). The rotation's worst second fell from 3,850 ms to 635. |
| 1 | Senders of copies read 20 to 31 MB/s from the disk to send 3 or 4. Stolen time rose from 5 to 19%. | Fresh pages of the cache are dear here, and five learners each had their own reads. | [Direct reads, and learners in step](copying-in-runs.md). The removal fell from 194 s to 125, and the moves from 175 to 151. |
| 2 | Spikes of 1 to 3 s, and every refusal. Appends waited that long for their tenant's window, while commits took 100 to 200 ms. | A window of 32 to 64 KiB is 16 to 32 appends for each commit. A tenant with 200 a second at one leader outgrew it whenever that box was full. | 384 KiB on small nodes. In the next run no call failed, and the wait was 0 in 99.5% of all nodes' seconds. The moves' p99 fell from 191 ms to 86, with a gentler start of copies in the same build. |
| 3 | One leader's appends took up to 7.8 s, with no fault near. | The checked history's export of a light tenant read its whole shard. The thread took 14% of the core, and the kernel and the host three times that. | A payer rests after a long page (`ScanPace`). **By itself it did not work:** in run 4 one page still took 6 s or more. So a page now ends after 100 ms. |
| 3, 4 | The first 3 s of the rotation filled a fifth of the boxes. | Handshakes with callers and with peers at once, in cold code. | 18 handshakes a second and not 40, and four a second at first. |

**Stolen time is mostly our own.** It rose whenever idle time fell, on every box. A box's share of its host also pays for its disk and network, so work that looks cheap
inside the box is charged there. That is why a thread's CPU time underprices scans and copies.

## Wrong guesses

- **We dropped the right guess.** After run 1 we suspected the tenants' windows, and [tried it on ten boxes](small-nodes.md#wrong-guess-the-tenants-windows) with a third of each core taken. The longest wait was 44 ms,
  so we changed nothing, and run 2 failed in the same way. Ten boxes have a sixth of the tenants and no box as slow as the worst of 60, and commits there stayed near 100 ms. One log line in the large run settled
  what the small experiment could not.
- That a rest between pages bounds a scan. Nothing bounded a page's work, only its size.
- That a start-up cache trained under load would help a node that returns. [It did not](small-nodes.md#a-start-up-cache-trained-under-load-no-gain).

## What is left

LEFT
