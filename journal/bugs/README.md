# The bugs of `66bfdd3c`

Each file here is one bug: how it showed, its cause, its fix and its test. This page has the state of those found in `66bfdd3c` or since. Its row names are those of the testers' list, and begin the files'
names. Files of earlier releases use other letters. All testers and readers were models.

"Fixed" means that the fix is in, and that the row's scripts passed once with it, unless [the gaps](#gaps-in-the-checks) say otherwise. Some scripts need [a changed step](replaced-tests.md).

## Open, worst first

A row with no test named has no expected failure yet. A dagger marks a proof that no fix exists.

| Kind | Row | What is open | Cause, or the next step |
|---|---|---|---|
| Loss | D3 | Below level 5 and with no archive, a shard whose members are all rebuilt begins again. | [Level 5 records each founding](rebuilt-shard-begins-again.md). |
| Loss | D7 | With no archive, an older roster beside nodes added since (`CutOffNodesTest`)† | [A second reader checked the proof](d7-older-roster.md). |
| Loss | D8, D13 | Whole bundles from before `archive set`, or from before a move that left no sign, serve until the put-back's command notices. | [They know of no place to ask](old-place-and-old-era-pass-for-current.md). |
| Loss | D10 | Late orders below level 5, or from an earlier command with a wrong clock | Those name no entry. |
| Loss | D15 | The sink drops a remade topic's identical record (`SinkIT`). | [A design outside Connect's interface](d15-sink-drops-records.md) is not built. |
| Leak | X2 | Between a put-back and its command, a shard apart from the directory serves a key that the archive revokes (`PutBackTest`). | Not tried |
| Gone | G3 | `occurred_at` in a node's index (`RemovedAnswersTest`), and in volumes of level 4 (`TenantVolumesTest`) | [The purge must write the index anew](g3-occurred-at-outlives-the-purge.md), which may need a format. |
| Gone | G6 | A put-back or a recovery undoes an erasure that the archive has and that is not yet purged. | By reading. It should be kept as holds are. |
| Gone | G4 | An object from a backup, or a late S3 request, stays until the next purge. | [The limits](../purge-records.md#limits) |
| Gone | G10 | Expiry waits after most clocks were fast (`RemovalOrdersTest`). | [Two fixes lost data, and were undone. A third needs a format](g10-events-outlive-their-retention.md). |
| Wrong | J24 | An accepted loss skips, if every record of a put-back is lost (`FeedsAcrossHistoriesTest`). | [A design that needs a format](j24-accepted-loss-after-an-unseen-put-back.md) |
| Wrong | E3 | A feed of all tenants is not told of a lost tenant (`GivenUpEventsTest`). | [More](e3-lost-tenants-cursor-goes-on.md) |
| Wrong | J35 | The lag gauge misses shards that share no node with the position's (`PositionLagsTest`). | [It needs a peer message](j35-lag-gauge-only-samples.md). |
| Wrong | D16, E9, E11 | An HTTPS import across a recovery; a dead letter that is also stored; the source's order without transactions; TypeScript's unknown append where it remembers no success | Their files |
| Wrong | E7 | Orders that destroy nothing, or an earlier command's, can commit late (`RemovalOrdersTest`). | [More](e7-order-reported-as-failed-or-absent.md) |
| Wrong | new | [A recovery stores a refused append](recovery-stores-a-refused-append.md) (`OverruledTailTest`). | It could set that tail aside, and acknowledged events with it. |
| Wrong | J21†, J28†, J30† | [Ignored gaps](j21-http-program-ignores-gaps.md); a bare index (`OldCopiesTest`); [a purged id](j30-another-event-with-a-purged-id.md) (`RemovedAnswersTest`) | A second reader checked J21's and J30's. |
| Wrong | N3 | In a store's outage, a late repeat of a trimmed save that changes nothing is stored again (`SavesInAnOutageTest`). | [More](n3-saves-and-listings-need-the-store.md) |
| Wrong | J25, J34 | Only for what level 4 archived (`ShardPurgeTest`) | Old bases cannot change. |
| Security | J43, X2 | A drill on a file server's other mount; the command of `dd38d47e` cannot revoke | [More](j43-j45-what-the-limits-cover.md) |
| Stall | N6 | `frames-in-flight` has not passed. **New since `66bfdd3c`:** `node remove` is refused while two members are seconds behind. | [Keep the first look's mark](n6-frames-in-flight.md). The full size needs the whole machine. |
| Stall | N5 | `bench/hour` has not been run. Appends fail beside a copy (J50). | Not reproduced |
| Stall | N3, N7 | J53 to J62 but for part of J62; J64 to J66, J69, J70, J72 over HTTPS, J74, J76 to J78, J80 to J83; two kinds of save in an outage | Most were not tried. The README names their tests. |
| Stall | new | [A lost index](damage-after-a-purge-ends-archiving.md) or [base](lost-base-blocks-every-purge.md) of a purged volume is never made again. | Archiving and later purges go on. |
| Checks | Y3, Y4, Y6 | The simulator's operator lacks the put-back's protections, the purge's check and last copies. J97, J101. The manual's contradictions about zones, damaged replicas, the rules of compatibility and what needs level 4 were only partly mended. | |

## Fixed

| Kind | Rows |
|---|---|
| Losses | D1 to D16 and G1, but for the above |
| Removals | G2, G5, G7 to G9, J26; G3, G4, G6 and G10 but for the above |
| Security | X1 to X6 and J42, but for the above. [Stated limits and promises cover J44, J45 and the rest of J43](j43-j45-what-the-limits-cover.md). |
| Wrong answers | E1 to E12, J29, J31, J33, J105, but for the above |
| Stalls and checks | N1, N2, N4, N5's archiving and index, most of N3, J63, J71, J73, J72 in Java; Y1, Y2, Y5, most of Y3, J92, J95, J96, J99. A tester's copy of the rig caught Y7's planted fault. |
| New finds | Each has a file whose name begins with no row's. What testers broke in a fix is in that fix's file. |

## Gaps in the checks

- **No tester has aimed at** the newest fixes to the connectors, TypeScript, import, export and the gauges; the pacing of appends, full disks and small volumes; the fixes of what the last testers broke; or X1, X4 and X5. The two scripts on a lost tenant's holds were not rerun after their fix.
- **Not seen to fail without their fixes:** J42's two tests and the drill's `archive set`; the signs of a move; J30's; `GapsTest` in its new form; `CommitWaitsTest`; `WaitsTest`; five of the purge's; the second fixes to orders.
- **No test in the repository:** J8; a purge beside a move; a replaced cluster's scrub; `usage` after erasures; `node lost` beside blank old nodes; X5's saves that are already stored.
- **Scripts** ran once each, mostly without variants or controls. The whole set has not run on one build. Those of D1 to D9 were not rerun after the later fixes to restarts.
  Of the 134 scripts of earlier releases, the first 107 by name ran on `39450d67`, and 103 were right. Two could not fetch their packages inside a namespace. Two need a new step:
  `signup-retry-gets-anothers-key` now gets a definite 503, and in `restore-takes-revoked-copy` the two copied nodes wait for the third, which was not traced.
- `sim/plant` has run only for some new patches. All apply.
- `ReadersTest` has no purge, trim or put-back, is not fully deterministic, and missed two finds. Torture never kills a purge. The simulator's store forges no deltas.
- [The second readers](replaced-tests.md) list the checks that are still looser than they were.

## Costs

None was timed, but for the table below.

| Fix | Cost |
|---|---|
| D8 | A power cut that also takes the store keeps shards down until the store, or an operator, is back. |
| D4, D5 | Each member reads a volume back before its own trim. At five replicas that is at least 9 bytes fetched for each one archived, where it was 5. A member behind a trim waits out the store's outage. |
| D1 to D3, D5, D7 | Recoveries and removals refuse beside silent nodes, until those are named. A new cluster's shards wait for its directory. |
| D13 | A shard with a lost history is not purged until that is dropped, which a hold forbids. A put-back cannot undo a tenant's deletion. |
| G4 | A purge cuts four volumes and makes six listings of a shard, where it was two and three. Nothing is gone below level 5, or during a move. |
| G3 | A feed by time cannot skip archived events that occurred over a day before their append. |
| G6 | Each erasure forces a volume, and is unknown while the store is down. |
| E3 | On a shard that was ever restored or recovered, a new position cannot start at the end until a reset creates it. |
| E5 | `usage` gets 503 until the replica has counted. |
| E7 | A second entry for each order that destroys events |
| N2 | A page may end once it has read 16 MiB. |
| N5 | A node's lasting rate of appends is its rate of archiving. Trims run at normal priority. Less log is kept. |
| J42 | The operator fetches a line from each node that is enrolled. |
| X2 | Small extra requests for each page that was read ahead |

`bench/run skewed:50000`, with `TMPDIR=/dev/shm MEASURE=6 SETUP=5 WARMUP=5`, ran three times in turn on 32 cores. It has no archive and no HTTPS, so it shows none of the costs above.

| | `66bfdd3c` | `fca1f5cd` |
|---|---|---|
| An append's p99, ms | 37 (a miss), 15, 13 | 17, 15, 14 |
| A read's p99, ms | 5.1, 3.3, 2.8 | 3.5, 3.5, 2.9 |
| The nodes' CPU, µs an append | 277, 202, 191 | 201, 207, 184 |

The later fixes were compared in two such sets. In the first, the host kept `ded93457`'s runs waiting for cores five times as long in the median, and one run of `66bfdd3c` started too late to count.

| | `66bfdd3c` | `ded93457` |
|---|---|---|
| An append's p99, ms | failed, 21, 15; then 42 (a miss), 15, 12 | 63 (a miss), 15, 38 (a miss); then 14, 15, 14 |
| A read's p99, ms | failed, 4.2, 3.4; then 4.9, 3.1, 2.6 | 6, 4, 12; then 2.9, 3, 2.9 |
| The nodes' CPU, µs an append | failed, 207, 184; then 264, 195, 191 | 258, 221, 200; then 203, 197, 182 |

## Untried leads

Besides these, J106 to J111 and many leads of the first testers are untried.

**Copies, recoveries and restores**

- `LastReadings.ofCertified` reads only what the store or its own log certifies. If the store lost later volumes that the others have trimmed, a found disk may drop the last copy.
- A start ignores `missedRuns` beside an old snapshot. `takePeersAnswer` was not tried beside `--without-archive`, nor a restore without both certificates and bases.
- `--without-archive` at a place that the archive has left skips the check for purges. A profile whose key is newer than the copies cannot run a put-back.
- A restore does not name a minority of old nodes that answers. A replaced cluster that runs on can upload new volumes with erased events.
- Drains beside a damaged store; an upgrade in the middle of a purge; an abandoned swap of addresses; a leader without the store never hands over.

**Purges and orders**

- A lost tenant with events only from before level 4, or created again under another name. A purge while the only sound copy's node is silent.
- A forged mark still counts for a base that an earlier release swept. A forged object in a shard's folder blocks `gone` until it is deleted.
- Damage in long merges or cold heads. Each erasure fetches all of its shard's heads again. An erasure does not flush the directory.
- `retention resume` is not announced. `hold release` gives no order if it sees no hold, so it cannot void a late `hold add`.

**Readers, clients and connectors**

- If a dead worker's saves are lost with its events, nobody can be told. A program that loads a position itself, and then starts at the end, skips after that is lost.
- An exception in a follower's fetch leaves that shard unread. `leave` after a lost joining; tickets across skewed clocks; a fenced save in a recovered tail.
- A tenant whose name Kafka refuses stops a source with `{tenant}`. `metadata_base64` in a printed event does not import. The TypeScript package of `66bfdd3c` was not run on new nodes.

**Stalls**

- Receipts read entries outside their turns, and a payer's lookups are not paced. A retried batch of 1,000 large entries begins again at each try.
- A store slower than a volume in 20 s counts as down, and paces nothing. A member whose trims fall behind does not slow its leaders.
- Writes stalled for up to 48 s in runs of the promise check on three crowded cores, before and after the fixes. That was not traced.
