# The hour

## The question

A million events a second on 40 eight-core machines is 3,125 for each core. [`bench/hour`](../bench/README.md#the-hour) asks whether five cores keep that up for an hour,
with an archive, a group that follows all tenants, faults, and a page cache of a quarter of the index. **They do not, and no run has lasted an hour.** [The last two](#with-appends-paced) show why.

All runs had eight cores of a virtual machine of 32, and one disk for all five nodes. Test suites kept the other cores busy and used that disk, so the latencies are not those of a quiet machine.
The data folders had 30 GB in all. Each run was made once.

| Run | Build | Minutes | The group's lag | Largest data folder | Ended by |
|---|---|---|---|---|---|
| Rehearsal, with tests on the nodes' cores too | 22e239fd | 4 | 220 s | 3.5 GB | its length; the archive verified |
| 1, the same for half of it | 22e239fd | 12 | 275 s at minute 9 | 9.3 GB | hand |
| 2 | e6116258 | 9 | 143 s at minute 7 | 5.5 GB | hand |
| 3 | and options A and B below | 8 | 83 s at minute 5 | 5.6 GB | hand |
| 4 | and C | 11 | 186 s at minute 8 | 6.6 GB | the 30 GB |
| 5 | f78cf13a, and A, C and D | 7 | 28 s at most, and 14 at the end | 6.5 GB | its length |
| 6, with no cap, and faults twice as often | the same | 19 | 42 s after a kill, then 1 to 3; after a rotation it rose to 194 s | 6.7 GB | the 30 GB |

The rehearsal and run 5 had no failed call and no wrong answer, through an emptied node and a kill. The longest stall was 449 ms, and an event cost 154 to 190 µs in minutes without a fault.
A run that is stopped leaves no report. The progress lines of the other five show no failed append, through a kill and a freeze each, but they count only appends that fail within about a second.
In run 6 the rotation took 12 s, and the emptied node was ready 156 s after it was killed.

## The group falls behind

One node serves a reader's whole feed. Its buffer holds about 8 s of the log. Behind that each entry was a read of its own, and the cap evicted each 128 KiB window before other shards used it:
the disk read 250 MB a second beside a load of 15. Once the group was behind the trim, each page fetched its whole volume again, since 64 shards' volumes do not fit the cache.
In run 1 that node then made a full collection every second.

| Option | Result | Kept |
|---|---|---|
| A. Fetch a page's entries with one request, past the cache | With the group behind, the disk read 115 to 235 MB a second instead of 245 to 255. Not tried alone, nor on a disk with few operations a second, where windows may be better. | yes |
| B. Spread the feed over the replicas | A lag of 12 s was gone after 24 s with it and 28 without, and an event cost 179 µs instead of 164. Every node's folder then grew. | no |
| C. Give a worker's busy shards up to 17 pages a turn | In `WideGroupTest`, 1,050 requests for 50,000 events instead of 2,848. Run 4 still lost its five busiest shards. | yes |
| D. A page that fills in the middle of a wave does not end the turn | 899 requests with C | yes |
| E. Read a volume ahead once for a feed | 22 KB fetched for an entry instead of 29, on a volume of 1.6 MB, since the fallback fetches all that a page of the chain names. Not tried on full volumes. | no |

**Wrong guesses.** We first blamed the tests that shared the cores, because a group on a young cluster caught up from 12 s. Run 2 disproved that. We then blamed the disk alone.
Only when we compared the group's cursor with each shard's end did we see that 59 shards were current and five were minutes behind: a shard got about 250 events a round, whatever its rate.
Look at the lag by shard first.

## What those runs missed

- **Trimmed log is freed more slowly than it comes.** In run 5 the node that served the group gained about 0.8 GB a minute, which is nearly all that it took, and the others held 3.1 to 4.4 GB. `local-retention` was 2 GiB.
  With no cap the folders settled at 2.5 to 3.5 GB, and then grew without a pause from the rotation on, through an emptied node and a kill.
  The cause is not traced. Freeing a segment reads it, is charged for its whole duration, and shares a tenth of a core with the index's files.
- **The group is not within 2 s.** It was up to 10 s behind before any fault, and run 6 shows that it can still fall minutes behind.
- **The p99 of appends is about 45 ms, against 25.** The median was 9 or 10 ms in three one-minute trials, and 16 to 24 in longer runs. Nodes then synced about 80 times a second, against 190 after a restart.
  That fits the longer pause which `Linger` keeps for ten minutes after the host has taken time from it, but is not proven.
- **Each node stops for 145 to 225 ms about once a minute,** for a full collection. On one core, arrays of 256 KiB or more go straight to the old generation, and the archive's buffers probably fill it.

A last run of 8 minutes, without the cap and with C and D but not A, left the group 261 s behind. No call failed, the archive verified, and the longest stall was 1,040 ms.

## What is still missed

[Freeing and the full collections](freeing-keeps-pace.md) were then traced, and the group stayed within 0.6 s in two short runs. Run 7 had all of that but the purges' deadline, the heads in arrays and the cache's rule.
The project's whole CI ran beside most of it, with a load average of up to 100, and we stopped it after 36 minutes. The largest folder was 2.2 to 5.4 GB in the minutes that we read, and fell again after each peak.

- **Appends failed in minute 27,** 5,649 in the worst second, while the emptied node was copying. It was ready after 262 s. We did not separate this from CI's load.
- **The cost grows with age.** The nodes were 46% busy at first, and 83% at the end. Finding archived heads and ids had grown from 9% of a node's CPU to 18%, and collections from 3.5% to 6.5%.
- **The p99 is over 25 ms.** One core's stolen time reads 0 to 12% from one moment to the next, so `Linger` takes this host for one that throttles. With that averaged over 10 s,
  one run's median was 11 to 14 ms, and its p99 still 39 to 52, beside tests on the load's cores. That change was not kept.
- **Archiving takes 22% of a node's CPU, against 15,** with a folder as its store. Trimming and freeing add about 4%. No one part is large: hashing is 6 of the 22, tables 3, rows 2.5, and reading the log 2.

Run 8, at `98085181`, had all those changes. Tests filled the machine's other cores and at times shared its own, and we stopped it after 31 minutes. Its progress lines showed no failed append; the archive was not verified.
The p99 was 27 to 198 ms by minute, and nodes went from 58% to 83% busy. A node made 6 to 11 full collections.
**The largest folder stayed under 3.5 GB for 15 minutes, and then grew to 8.6.** The archive's backlog also grew, from 0.9 to 2.4 GB. So a node with little idle time still falls behind, and we have not traced that.

## With appends paced

Both runs had the default settings and their eight cores to themselves. Builds and tests kept the other 24 busy, and used the same disk. Each was stopped by hand, so neither has a report, and the archive was not verified.
Failures are summed from the progress lines.

| Run | Build | Minutes | Passed with no failed append | Failed |
|---|---|---|---|---|
| 9 | `6883bccf` | 31 | A kill, a freeze and a rotation | About 250,000 appends from minute 26, while the emptied node copied and afterwards. [The pace refused them](bugs/j50-copies-and-rotations-slow-appends.md). |
| 10 | `4acc683e`, with the slack from the disk and the shorter search | 39 | Those, and the emptied node, which was ready after 148 s | About 90,000 appends from the kill in minute 36, with no alarm. The project's CI began on the other cores within a minute of that kill. |

In run 10 the largest folder was 2.2 to 3.4 GB until that kill, and fell again after each fault. It then grew to 5.7 GB, and the killed node had not caught up after three minutes.

**What is left is the cost of a lookup.** Nodes were 49% busy at first, 73% in minute 20 and 85% in minute 34. Four such nodes cannot do the work of five, so they shed appends, and archiving and trims fall behind.
Each append seeks its stream's head in the archive's tables, to learn whether its id can be a repeat. Those tables outgrow the node's cache of pages, and under the cap the disk's too.

| Part of a core, at one node | Run 9, minute 13 | Run 9, minute 20 | Run 10, minute 39, overloaded |
|---|---|---|---|
| `AppendLookup` | 14% | 15% | 45% |
| Of that, reading the copies of heads | 4% | 5% | 15% |
| Of that, the filters of ids | 3% | 3% | 14% |
| Archiving and trims | 13% | 19% | 13% |

Each column is one profile of 10 or 15 s. None of these was tried, and none needs a new format:

- Keep the greatest archived id of each stream that has lately been appended to, across trims. An append with a greater id would then read no table.
- Keep the files of heads open. Each page is now a `stat`, an `open`, a read and a `close`. `PartReader` does that, but holds 256 files, and its windows would read 128 KiB for a page.
- Give the cache of pages more than a sixteenth of `memory`.
