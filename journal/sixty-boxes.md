# Sixty boxes through the fault script

The customer at a tenth: 60 one-core virtual machines, 410 shards, 25,000 appends a second, each read back, from 120 connections to each node
([the script](../bench/README.md#the-fault-script)). Eight four-core machines made the load. At `48d06e0`, with a tenth of the connections, 243,000 calls failed and a shard stalled for 59 s.

## The runs

Each is one run, of the build that the one before had led to. They are on three different sets of boxes, which differ in speed, so compare the causes and not small differences. Runs 2 to 4 had one
more log line each second. A p99 is the median second's, in ms, and must be within 1.5 times the quiet one. Every history kept every promise, except that run 5's
got no verdict: its audit's export crawled, and we stopped it. The builds of runs 3 and 5 were just before their rebase on to the commits named.

| Run | Build | Calls failed | Stall, s | Quiet p99 | Box; zone; cut-off | Rotation | Removal | Moves | Removal; moves, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `652e4e72` and fewer pings | 391 | 4.0 | 90 | 79; 112; 97 | **168** | **379** | **258** | **194; 175** |
| 2 | `061b762f` | 319 | 1.6 | 81 | 88; **151; 163** | 108 | **198** | **191** | **125; 151** |
| 3 | `b17d7ab0` | 0 | 2.7 | 79 | 78; **130**; 81 | **142** | **162** | 86 | **136**; 84 |
| 4 | `34b2300e` | 0 | 1.2 | 69 | 70; 91; 69 | 98 | **118** | 95 | **124**; 94 |
| 5 | `08c8edf9` | 0 | 2.6 | 68 | 81; 87; 73 | **125** | 91 | **135** | **127; 191** |
| 6 | `e7fde438` and exports in runs | 0 | 1.8 | 61 | 74; 82; 67 | **130** | **126** | **95** | 119; 97 |

**None of these passed.** Bold figures miss their limits, and every stall is over 1 s. The stall is the longest that any one load machine saw, which for a quiet shard is close to its slowest
append. Run 2's power cuts and partition came 7 s late. In runs 4 to 6, five elections came outside the faults, all within 3 s of the partition's end, when a hand-over found no successor.

### Later runs

The network that joins the boxes costs each of them about 55 ms every 2 s with 160 machines on it, and less with fewer. So these runs give that number too. Each is on other boxes.

| Run | Build | Machines | Calls failed | Stall, s | Quiet p99 | Box; zone; cut-off | Rotation | Removal | Moves | Removal; moves, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 7 | `8998da4d` | 150 or more | 325 | 5.1 | 138 | | | | | |
| 8 | `96d75ce9` | 150 or more | 12,403 | 5.9 | 93 | | | | | unfinished |
| 9 | `7212fd06` | 69 | 13 | 3.4 | 61 | 58; 82; 78 | **285** | **129** | 81 | **150**; 46 |
| 10 | `e1bbbbcd` | 108 | 0 | 1.7 | 89 | 78; 88; 83 | 84 | 132 | 104 | **122**; 76 |

The other figures of runs 7 and 8 were lost, and their histories got no verdict; the later histories kept every promise. Between 8 and 9, a run of `aff6ab01` with only the rotation, the removal and the moves had 6,160 failed calls.
The same boxes carried 33,000 a second with no fault and no refusal, at a p99 of 145 ms. [Our own remedies for slow boxes](stable-under-strain.md) caused the failures, and run 10 has them mended. Its quiet p99 is high, which flatters its ratios.

## Bottlenecks, in the order met

| Run | Seen | Cause | Change, and what it gained |
|---|---|---|---|
| 1 | Every shard waited up to 4 s in the rotation, on boxes with idle time. | All 7,200 connections and every lease ended at once. | [Callers move first](rotation-under-load.md). The rotation's worst second fell from 3,850 ms to 635. |
| 1 | Senders of copies read 20 to 31 MB/s from the disk to send 3 or 4. Stolen time rose from 5 to 19%. | Fresh pages of the cache are dear here, and five learners each had their own reads. | [Direct reads, and learners in step](copying-in-runs.md). The removal fell from 194 s to 125, and the moves from 175 to 151. |
| 2 | Spikes of 1 to 3 s, and every refusal. Appends waited that long for their tenant's window, while commits took 100 to 200 ms. | A window of 32 to 64 KiB is 16 to 32 appends for each commit. A tenant with 200 a second at one leader outgrew it whenever that box was full. | 384 KiB on small nodes. In the next run no call failed, and the wait was 0 in 99.5% of all nodes' seconds. The moves' p99 fell from 191 ms to 86, with a gentler start of copies in the same build. |
| 3 | One leader's appends took up to 7.8 s, with no fault near. | The checked history's export of a light tenant read its whole shard. The thread took 14% of the core, and the kernel and the host three times that. | A payer rests after a long page (`ScanPace`). **By itself it did not work:** in run 4 one page still took 6 s or more. So a page was ended after 100 ms. |
| 5 | Exports took 7 s, 7 s, 78 s, and then did not end, even on idle boxes. | Through the cache, a shard's entries bring in 35 times their bytes. Short pages undid the client's reading ahead, and each page made its own box look full. | Exports read runs directly, a page has 300 ms, and the box is judged by its room before the page. In run 6, twenty exports took 0.3 to 19 s. |
| 3, 4 | The first 3 s of the rotation filled a fifth of the boxes. | Handshakes with callers and with peers at once, in cold code. | 18 handshakes a second and not 40, and four a second at first. **No gain shown:** the worst second was 848 ms at 40, 950 at 18, and 696 and 1,270 with the slow start. |

**Stolen time is mostly our own.** It rose whenever idle time fell, on every box. A box's share of its host also pays for its disk and network, so work that looks cheap
inside the box is charged there. That is why a thread's CPU time underprices scans and copies.

## Wrong guesses

- **We dropped the right guess.** After run 1 we suspected the tenants' windows, and [tried it on ten boxes](small-nodes.md#wrong-guess-the-tenants-windows) with a third of each core taken. The longest wait was 44 ms,
  so we changed nothing, and run 2 failed in the same way. Ten boxes have a sixth of the tenants and no box as slow as the worst of 60, and commits there stayed near 100 ms. One log line in the large run settled
  what the small experiment could not.
- That a rest between pages bounds a scan. Nothing bounded a page's work, only its size.
- That a start-up cache trained under load would help a node that returns. [It did not](small-nodes.md#a-start-up-cache-trained-under-load-no-gain).

## What is left

| Miss | Evidence | Not yet tried |
|---|---|---|
| The rotation's p99, and its stalls | In its first seconds the compilers go from 2% of every box to 7%, stolen time from 2% to 14%, and up to 18 boxes have no idle time. All nodes adopt keys and replace their links in the same second. | Rotating one zone's nodes at a time, under one retirement |
| The removal's p99 and its time | One set's four survivors carry a quarter more load each and send all the copies. Two of them had under 10% idle. That set has a twelfth of the calls, so it sets the p99. | Finishing shards one by one; letting new members copy from each other |
| The moves' p99 | With 30 moves at once a node links to about 25 more peers, by count. Its heartbeat thread goes from 1% to 2 to 4%, and the tunnel pays more. Disk writes go from 10 MB/s to 16. | Linking learners only to their leader until the joint configuration |
| Single stalls of 1 to 2.6 s | One box at a time has no idle time and 20% stolen for seconds, as at its first index file. In run 5 one took 6 s to hand over its shards. | A quicker verdict for a full core |
| The partition's stall | The platform takes about a second to cut all hosts off, so a leader can lose its callers before its peers. | |
| The quiet p99 | 61 to 90 ms. The floor had 42 on other boxes, and was not run here. Young collections take 5 ms at the median and 47 at the p99, every 1.8 s. | |
