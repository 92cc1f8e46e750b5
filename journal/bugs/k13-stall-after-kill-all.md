# K13: shards stalled for 32 s after `kill-all` (traced; no change)

- **Found by.** Torture's `crashes`, seed 930000201.
- **Run again** on 4 cores, which five nodes and the load shared, it stalled for 27 s and broke no promise. By the nodes' logs:

| Step | Time |
|---|---|
| The nodes are kept down | 2.9 s |
| Until the last of five JVMs has opened its store | about 11 s |
| Until the last shard's term has begun and committed, with 1% of the cores spare | about 12 s |

- **Cause.** The cores. After a restart of all, each shard needs every member's vote and ack, so it goes at the pace of the slowest cold JVM. A round that is too slow is begun again after a doubled wait; one shard lost 4 s so.
- **Control.** On the same cores at 20 appends a second, the cluster was whole 1.5 to 2.9 s after its restart, six times of six. The longest stall was 9.5 s, of which up to 3.9 s was the outage, and the rest mostly the start of the JVMs.
- [The stalls after a majority's power cut](k13-stalls-after-a-power-cut.md) have their own entry.
