# A tenant's window follows the commit time

## The problem, and how we knew

A model tester ran one tenant at 1,200 appends a second beside 40 light ones. With syncs of 10 ms, 30% of the appends were refused on idle cores.
With 20 ms it was 68%, and between regions 36 to 50%.

[The old window](fair-queue.md) shrank for every commit that took 7 ms longer than the quickest. An append waits for one sync or for two, so with
slow syncs nearly all did, and the tenant stayed at 64 KiB. The window was also reset every 5 s, and a slower path took 5 to 10 s to become the norm.

## The rule

`TenantWindow` keeps one size for each replica set, and a tenant has only its count of bytes. A queue is believed only if every commit is late
for a whole commit time. The window is then cut to rate times commit time, and cut again for as long as that makes commits quicker.
That drains the queue, so the quickest time stays true without a periodic reset. It also replaced the rule that lifted all windows while many tenants waited.

## What we tried

The model is `SlowCommitsTest`, with `AdmissionTest`'s floods, whose limit for a neighbour is 15 ms. Each row builds on the one before.

| Design | Result |
|---|---|
| One cut when a queue stands; the quickest commit is remembered for 0.25 to 0.5 s | 1,200 a second were served. But a flood's queue became the norm, and neighbours waited 299 ms. |
| No growth until commits stop getting quicker; the window is scaled at once when the path slows | 15,000 a second were served too. Neighbours waited 33 ms. |
| Cut again until it stops helping | The floods passed. **On real nodes with syncs of 60 ms, 70% still failed.** |
| Allow one more sync: what the heartbeats' round trip does not explain of the quickest commit | None failed on real nodes. In the model, five leaders took each other's queue for a sync, and the neighbours' p99 was 228 ms. |
| That allowance rises slowly | 38 ms on one seed of three |
| **The quickest time itself rises slowly, unless a whole age is late** | Chosen. 10 ms on four seeds. |

Our wrong guess was that some commits are always quick. We infer that a tenant which is held back proposes just after a commit, and so
just after the next sync has begun. All its appends then wait for two. The model's disks drifted apart, which hid that; it now has disks in step too.

## Measurements

Five real nodes and their load shared four cores of a busy machine, with one run for each figure. The tester's load had none of 26,000 appends fail in any row.

| | p50 / p99, ms |
|---|---|
| Syncs of 10, 20 and 60 ms | 22 / 37; 38 / 54; 100 / 126 |
| Regions 70 ms apart, with a leader that is not in the caller's | 150 / 174; without the neighbours 147 / 159 |

Over HTTPS, with syncs of 20 ms and a like load, none of 14,215 failed.

Beside a flood, on links of 30 ms and 100 Mbit/s, the neighbours' p99 was 162 ms before and 165 after. The flood got 366 appends a second before, and 627 after.

This change alone was run in turn with its parent on 32 cores, three times. The third run with it was far worse throughout, and took 288 s against about 200.
We suspect the host, and have not shown that.

| | Before | After |
|---|---|---|
| 40,000 a second, skewed: p99, ms | 18; 13; 12 | 12; 13; 473 |
| CPU for each of those, µs | 214; 160; 161 | 167; 164; 282 |
| The p99 beside a flood of 16 KB events, ms | 21; 12; 50 | 14; 11; 62 |
| Served of 300,000 a second, in thousands, with no election | 164; 191; 175 | 193; 193; 76 |

The generator lagged by 9 s or more in that overload, so it does not show how quickly refusals come.

## The price

Where commits are slow, a flood now gets the spare capacity, and its neighbours meet a longer queue. In the model:

| | The flood's part of what is spare, before; after | The neighbours' p99, ms |
|---|---|---|
| 2 ms | 100%; 99% | 9; 7 |
| A link of 70 ms, five leaders | 33%; 98% | 73; 113 |
| Syncs of 10 ms | 49%; 87% | 20; 39 |
| Syncs of 20 ms, five leaders | 16%; 92% | 39; 77 |

After a slow spell of 0.8 s beside a flood on five leaders, the model's neighbours had a p99 of 196 ms for the next ten seconds, and 10 ms afterwards.

## The other rules

| Rule | |
|---|---|
| A shedding client allowed 200 ms of work. With commits of 250 ms it spiralled down to 6% of capacity, in its model. | It allows two trips if that is longer, and keeps 99%. |
| Any period that served something could count towards overload, so a failover of most of a node's shards did. | A period counts only if it served a quarter of the recent best. This followed 769 refusals in one torture run, whose cause we inferred. |
| A shedding node refused what would wait 40 ms. | One commit time, if that is longer. This is by reasoning, and has no test. |
| HTTPS forwarding, the pools, `TailBudget`, a link's room and the store's queue | Unchanged. Forwarding uses the client's rules, and the rest bound memory. |
| The node's whole window | Unchanged, and **too large for a thin link.** |

Links of 30 ms and 100 Mbit/s were offered 1,800 events of 16 KB a second from 200 equal tenants. Before, two runs served 814 and 614 a second, with 0 and 5 elections.
Afterwards, with [the leaders' score](leader-score.md) too, two served 605 and 509, with 7 and 8. The refusals' p99 was 11 and 16 ms before, and 39 ms and 10 s after.
Commits took over a second, and leaders logged full links: 10.7 MiB is seconds of such a link. We do not know how much of the difference is noise.
Sizing that window by rate was not built, because a few stalled shards would then fill it. They must first stop counting against it. `AdmissionTest` expects the failure.
