# Freeing must keep pace with appends

**Problem.** In [the hour](the-hour.md), a busy node's folder grew by nearly all that it took, and each node stopped for 200 ms about once a minute.

## Making it happen

With idle time to spare, the nodes kept up. So we took it away: a spinner at `nice` 19 on one node's core, and one at `nice` 5 on another's.
Each run was `bench/hour` for 4 minutes with `RETENTION=512MiB` and a rotation, made once, beside builds and tests. The log took 14 MB a second. The archive's lag stayed level, so archiving was not the slow step.

| Build | Log at the end, MiB: no idle time | Short of CPU | The other three |
|---|---|---|---|
| Before | 3,033, and rising | 3,409, and rising | 1,001 to 1,766 |
| Changes 1 to 3 | 859 | 2,527, and rising | 735 to 867 |
| And 4 | 704 | 711 | 709 to 717 |

| | Found | Change |
|---|---|---|
| 1 | A step's urgency was asked before it chose its segment. So each segment's first step was upkeep, and then rested on 1% of a core that the scrub shares. | A trimmed log's compaction always has the index's urgency. |
| 2 | It read 128 MiB to keep a few kilobytes. | It reads only what the catalog and the index name (`Survivors`). |
| 3 | A least share does not make work end, as [moves had shown](budget.md#each-step). | Once it is a segment behind, it frees two bytes for each that is written, unpaced. |
| 4 | Trims and read-backs waited in the index's account, whose steps pay for their waits too. | They use the archive's. |
| 5 | Dead index files were purged only while no merge was under way. In a longer run the index rose from 202 MB to 958 in ten minutes. | Purges have a deadline too. In `TrimTest` the index stays under 0.4 MB, where it passed 2.9. |

The first three were not measured apart. We had suspected only the reading.

### What a freed segment must keep

| Option | Why, or why not |
|---|---|
| Restate every hard state and base, as mending does | It needs no new rule, but writes all bases at once on the loop: about 20 MB for 4,096 shards. |
| List the address of every small record | Idle shards' commits would take tens of megabytes over three days. |
| **Remember each replica's newest commit, and the one before its base** | Two words a replica, and no new format. A segment with a drop, or from before the last start, is still read through. |

A block's seal may be needed by the next segment. A run now ends a block, so that segment's first record of entries says whether it is.

## Full collections

On one core, an array of 256 KiB goes straight to the old generation. A node made 440 MB of them in a minute.

| Source | MB a minute | Now |
|---|---|---|
| The objects of tables, as they are made | 160 | arrays that are used again |
| Tables and heads that are fetched | 120 | the same, or requests of under 256 KiB. Copies of heads still take 25. |
| Counting the live rows of an index file | 85 | smaller arrays |
| Copying an upload into a folder | 37 | a smaller array |

A volume's rows and links also outlived young collections, and now lie in arrays. In the runs above, two ordinary nodes made 2 and 3 full collections before, and none after.
Their young collections took 4.2 s instead of 5.3 to 6.1. A threshold of 1 MiB on one node also slowed the old generation's growth, but was not kept.

**Short runs hid a second cause.** In a run of 36 minutes the collections came every 3.5 minutes at first, and every 15 to 30 s at the end. The heads had outgrown the cache of pages, and a quarter of all allocation
was in their lookups. Few of those pages now get into a full cache, and a volume's own heads lie in arrays too. `HeadsCacheTest` counts the first; neither has been measured alone on a node.
