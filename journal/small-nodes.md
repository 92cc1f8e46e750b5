# What a small node pays for

## Zeros ahead of the log

Writes took 256 KiB of zeros along only while groups were under 32 KiB. A one-core node at the customer's load has groups of
24 KiB when it flushes each 5 ms, so one that fell a little behind lost its cheap syncs, and fell further. The limit is now on the log's bytes a second.

| Ten one-core boxes, a flush each 9 ms | Disk flushes a second | The log's thread and the kernel's workers, % | Append p50 / p99, ms |
|---|---|---|---|
| No zeros, as the old rule chose | 211 | 11.9 | 17.5 / 36 |
| 2 MiB of zeros at a time | 112 | 8.2 | 16.5 / 27 |
