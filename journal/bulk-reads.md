# Getting data out in bulk

The target is 200 MB/s from cold data, with the command's start included. Five nodes share one disk. Each figure is one
run, and the last column moved more data on a calmer host, which itself helps: a command spends 0.6 s starting, and
compiles for seconds more.

| MB/s | Before, 0.5 to 1.5 GB | `9b591f5`, the same size | `d9a3def`, 0.8 to 2.3 GB |
|---|---|---|---|
| Scan | 107 | 203 | 260 |
| Feed | 107 | 103 | 186 |
| Export | 94 | 99 | 249 |
| Verify a folder | 120 | 190 | 280 |
| Catch-up | 125 | 148 | 149 |
| Copy of one shard | | 128 | 182 |

## Scans, feeds and exports

A scan fetched one page at a time. Versions have no gaps, so it now asks for several ranges at once. Long pages under a
token used to run on the threads of short reads, and now go to the bulk pool.

**First design for feeds and exports:** more pages in flight, from all replicas, and hashing on all cores. It gained
nothing from cold data. A tenant's shards lie mixed in the log, so each of the five nodes read all of it: 2.1 GB from the
disk for 0.4 GB of events. **Second:** a reader keeps to one replica. The feed is still short of the target; from warm
data, its client's one network thread is busy three quarters of the time.

## Verifying a folder

Decoding on all cores and then replaying on one was hardly faster with thirteen workers than with one: the replaying thread
spent its time fetching objects that other cores had written. Now a shard's records are decoded, replayed and audited in
one lane, while the next batch is read. The collector had also taken 5 s of 14, with a young generation of 20 MB.

## Catch-up

Two thirds of the receiving network threads' time went to signatures. Shards came one after another, so the runs of a
flush arrived too far apart to share a check. They now go through the log together, oldest first. That made all 4,096
replicas ask for a checkpoint every 300 ms, so one that is copying now waits ten times as long.

It is still missed. On a busy machine, an empty node took about 3.5 s to reach its pace and then stored 90,000 to 140,000
entries a second from warm data, with none of its threads near a full core. Cold data added a quarter to the time, since
each of four leaders reads its whole log for a quarter of the shards. Doubling the reads in flight gained nothing there.

## What it costs the appends

Two readers at 95 MB/s had left appends at a p99 of 25 ms. At 161 MB/s from all replicas it was 236 ms, and at 198 MB/s
from one replica each it is 61. Nothing yet makes bulk reads give way to the log's writes; that is the next thing to build.

Reading a sparse shard alone cannot reach the target on this disk, which gave at most 57,000 random reads a second. That
is 130 MB/s of 2 KB entries.
