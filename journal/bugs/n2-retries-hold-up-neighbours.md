# N2: one tenant's retries and pages hold up its neighbours

**Found by** the model testers of `blocks`, `calls` and `strain`, in `66bfdd3c`.

**How it showed.** Beside retries of stored appends, a neighbour's read of one event took 3 to 40 s. On busy one-core nodes, the retry of a
batch of 1,000 appends to one stream got 504 at every try. Two tenants' pages of small events held a third's feed for 2.3 s.

**Cause.** Work was counted by the size of a request or of its reply, and not by what it read.

- Comparisons, checks of saves and lookups ran first come, first served, and the first two on the threads of short reads.
- Each id of a retry hashed all the ids before it in its entry. Each append of a batch read its whole entry three times.
- A stream's repeats in a batch each visited the loop twice.
- A page counted the events that it returned, though each may lie in an entry of 1 MiB.

**Fix.** `Turns` is now the only way in which a request reads the log, and `EntryMeter` counts what each thread reads.

| Threads | Order | A task that reads much |
|---|---|---|
| Short reads | First come, for a payer's first 32 | begins again among the scans after 2 MiB |
| Lookups, which now also compare and check saves | Payers take turns | the same |
| Scans, and the archive's | Payers take turns | ends with what it has after 16 MiB |

An entry's ids are hashed once, and a thread keeps the entry of its last lookup until it reads another. `Comparison` goes on through a stream's
repeats in a batch without the loop: what the loop found of the leader and the stream holds for them too.

**Tests.** The four scripts of `TurnsTest` failed before. `EntryViewTest.idsAreHashedOnlyOnce` and `NodeThreadsTest.aPayersLookupsLeaveThreadsForItsNeighbours`
cover the rest. `page-counts-only-its-reply` is planted.

**Cost.** A page of small events in large entries is short. A retry that reads over 2 MiB is paced like a scan while the machine is short of time. One that
outlasts eight failure timeouts is refused, and its next try goes on from there. A feed whose search of its streams reads 16 MiB reads the tenant's entries instead.

**What failed.** A first test, that a retry reads its entry only once, passed without the fix: the quadratic part was hashing, not reading.

**Receipts** still read their entries outside any turn, up to 90 at once for a tenant. That was measured and left. One node on three cores gave 80 callers 6,733 receipts from entries of 1 MB in 25 s.
No call of a neighbour failed: its slowest read took 0.12 s, append 0.13 s, and receipt 0.59 s.

**Open.** A batch of repeats is compared from its first append at each try (`TurnsTest.aBatchOfRepeatsGoesOnFromWhereItsLastTryCame`, expected to fail). A plain retry reads about its own size.
Only a batch whose events were first stored in many other large appends reads much.
