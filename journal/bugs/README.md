# The bugs of `66bfdd3c`

Each file here is one bug: how it showed, its cause, its fix and its test. This page has the state of those found in `66bfdd3c` or since. Its row names are those of the testers' list, and begin the files'
names. Files of earlier releases use other letters. All testers and readers were models.

"Fixed" means that the fix is in, and that the row's scripts passed once with it, unless [the gaps](#gaps-in-the-checks) say otherwise. Some scripts need [a changed step](replaced-tests.md).

## Open, worst first

A row with no test named has no expected failure yet. A dagger marks a proof that no fix exists.

| Kind | Row | What is open | Cause, or the next step |
|---|---|---|---|
| Loss | D7 | With no archive, an older roster beside nodes added since (`CutOffNodesTest`)† | [A second reader checked the proof](d7-older-roster.md). |
| Loss | D8, D13 | Whole bundles from before `archive set`†, or from before a move that left no sign, serve until the put-back's command notices (`PutBackTest`). | [The proof](old-place-and-old-era-pass-for-current.md) does not cover nodes that are lost in the move's first second, or that restart without the old server's keys. Those can be mended. |
| Loss | D10 | Late orders below level 5 (`LateOrdersTest`) | [The proof](d10-late-order-ends-a-hold.md) holds for an earlier command, or a wrong clock. |
| Loss | D16 | A connector that starts between a put-back and its command (`PutBackIT`) | [More](d16-writers-pass-a-recovery.md) |
| Loss | D15 | The sink drops the identical record of a topic that was made again before it had a claim. A recovery that loses the claim has the replay stored twice (`SinkIT`). | [The proof](d15-sink-drops-records.md) holds only from before this plugin's first run. |
| Leak | X1 | A member that forges a save can probe its own tenants' names on other shards (`PositionLagsTest`). | Closing it would blind the gauge to most filtered positions. |
| Gone | G6 | Expired events return after a recovery, until expiry is resumed. A put-back that served by `--without-archive` and outgrew the archive loses its erasures. So does a recovery if the store has lost every certificate since, or its last two bases. | [More](g6-recovery-undoes-an-erasure.md) |
| Wrong | J35 | The lag gauge misses distant shards of a filtered feed (`PositionLagsTest`). | [Asking would leak names](j35-lag-gauge-only-samples.md). |
| Wrong | E11 | TypeScript's unknown append, where it remembers no success | A second reader broke the proof: plain HTTPS appends could carry `history`. |
| Wrong | E7 | An order's last entry can commit late (`RemovalOrdersTest`)†. | [A second reader checked the proof](e7-order-reported-as-failed-or-absent.md). |
| Wrong | new | [A recovery stores a refused append](recovery-stores-a-refused-append.md) (`OverruledTailTest`). | No code was tried. Setting that tail aside would take acknowledged events with it. |
| Wrong | J21†, J28†, J30†, D16† | [Ignored gaps](j21-http-program-ignores-gaps.md); a bare index (`OldCopiesTest`); [a purged id](j30-another-event-with-a-purged-id.md) (`RemovedAnswersTest`); an HTTPS import that omits `history` | Second readers checked all but J28's. |
| Wrong | J24, J25, J34, G1† | Only below level 5, or for what level 4 archived (`ShardPurgeTest`) | J25's rest was not tried. [The limits](../purge-records.md#limits) |
| Security | J43, X2 | A drill that cannot reach the real archive by its first name; the command of `dd38d47e` beside a newer kind of key (`RuleCommandsTest`) | [More](j43-j45-what-the-limits-cover.md) |
| Stall | N6 | `frames-in-flight` passed 1 of 3 runs on 15 nodes. | [Every run](n6-frames-in-flight.md) |
| Stall | N5 | `bench/hour` failed twice, at minutes 26 and 36. | The first cause is mended. [The second is CPU that grows with the archive](../the-hour.md). |
| Stall | N3, N7 | J53 to J62 but for part of J62; J64 to J66, J69, J72 over HTTPS, J74, J76 to J78, J80 to J83, J97; saves whose ids do not rise, in an outage; a shard that is full of 20,000 rules | Most were only read. J60, J61, J69, J80, J81 and J83 have no test. J54, J56, J58 and J62 would need a format. |
| Stall | new | [A lost index](damage-after-a-purge-ends-archiving.md) or [base](lost-base-blocks-every-purge.md) of a purged volume is never made again. A leader that can list the store but not write keeps its shards. | Archiving and later purges go on. |
| Stall | new | Of 2,574 new seeds on `2932ac70`, 8 fail on progress and none on safety: 730397; `--thief` 730032; `--thief --archive` 730327; `--erase --recover` 730008, 730013, 730033, 730035 and 730076. | None is traced, or was run on an earlier build. Founders that restart before their kept erasures are made can stall, which may be 730035. |
| Stall | new | After a put-back the sink stops rightly, but its advised replay had not ended in 90 s. Sixteen clean restarts make an idle import report a put-back. | The first is not traced, so a loss is not ruled out. It may be that `hawser.history` must be set twice. |
| Checks | Y3, Y4 | The simulator's seeds remove nodes by force, and forge no deltas or lapses. `Disasters` waives its check of erasures too widely. | [How to make it strict](replaced-tests.md#later-changes-to-recoveries) |

## Fixed

| Kind | Rows |
|---|---|
| Losses | D1 to D16 and G1, but for the above |
| Removals | G2 to G10, J26, but for the above |
| Security | X1 to X6 and J42, but for the above. [Stated limits and promises cover J44, J45 and the rest of J43](j43-j45-what-the-limits-cover.md). |
| Wrong answers | E1 to E12, J24, J29, J31, J33 to J35, J105, but for the above |
| Stalls and checks | N1, N2, N4, N5's archiving, trims and index, most of N3, J50, J63, J70, J71, J73, J72 in Java; Y1, Y2, Y5, Y6, most of Y3, J92, J95, J96, J99. A tester's copy of the rig caught Y7's planted fault. |
| New finds | Each has a file whose name begins with no row's. What testers broke in a fix is in that fix's file. |

Of J101's two deleted plants, `old-log-undoes-a-purge` is the second. The first, a row that stays steady in a new role, still has no test.

Three promises have changed. A page may end at 16 MiB (LM4), `usage` gets 503 until it has counted (RD11), and a save whose id does not rise can be refused in a store's outage (FD26).

## Gaps in the checks

- **No tester has aimed at** the fixes of what the last three testers broke, the pace of appends on real full disks, or X1, X4 and X5.
- **Not seen to fail without their fixes:** five of the purge's tests, some of the second fixes to orders, `aPutBackKeepsIt`, the later fixes to the sink and to guards, `checkSalt`, and `OtherPlacesTest.anS3ServerThatWasLeftIsStillToldWithItsOwnKeys`.
- **Scripts** ran once each, mostly without variants or controls. The whole set has not run on one build. On `6883bccf`, 73 of this list's ran in a row, and 71 were right. The other two, of G10 and X2, are right since.
  On `0b5bcbb7`, 26 of D1 to D9 and their neighbours were right, and on `21af65cf` those of G1 and G4. The tester's script of a wide recovery gave no verdict after its fix. Four of G4 pass with `hidden`, two of G2 by a refusal, and the spool's whatever the spool holds, so they show little.
  Of the 134 scripts of earlier releases, the first 107 by name ran on `39450d67`, and 103 were right. Two could not fetch their packages inside a namespace.
  `restore-takes-revoked-copy` has a new step since, and `signup-retry-gets-anothers-key` needs one, as it now gets a definite 503.
- `sim/plant` has run only for some new patches. The last 29 were all caught, three of them for a side effect.
- `ReadersTest` has no put-back, and is not fully deterministic. The first purge's rewriting of an index, and the making of lost heads, have run only on small shards.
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
| E7 | A second entry for each order that destroys events or can be undone, and a third from an earlier command |
| N2 | A page may end once it has read 16 MiB. |
| N5 | A node's lasting rate of appends is its rate of archiving. Appends also slow in the last minute before a majority's disks would fill. Trims run at normal priority. Less log is kept. |
| J42 | The operator fetches a line from each node that is enrolled. |
| X2 | Small extra requests for each page that was read ahead. Restarted members that are cut off from every node with the archive's last orders wait. |
| Formats | Level 5 has bases of format 3, data folders of format 5, records of purges, foundings, lapses and cold starts, and two messages between peers. |
| D2 | A member that counts for a removal or a stop may be up to 10 s behind. |
| D3 | Below level 5, a shard that got a tenant before most of its members first started needs `--accept-loss`. |
| D15 | The sink stores a claim for each tenant and topic, commits at once for bad records, and reads three private fields of Kafka's. |
| E9 | Without transactions the source sends one event of a stream for each round trip. |
| G3 | Each wipe writes a node's files of keys again. The first purge at level 5 writes a shard's whole index anew, and feeds by time then skip nothing of level 4. |
| G4 | Each `erasure list` has a majority list the shard's objects, and says `hidden` while the store is down. |
| G6 | A recovered shard is down until its erasures are made again. Each volume costs one more listing. |
| G10 | While a stopwatch runs, an idle shard writes up to 300 entries, and then one an hour. |
| J24 | A reader that accepts a loss gets the shard again if all members restarted within the lost part. Guarded writers have one write refused after each such restart. |
| J35 | A survey of lag calls other nodes. A node can learn when any shard took an event. |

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

One more set compared `2ac0a3da`. The host kept the first run of `66bfdd3c` waiting for cores.

| | `66bfdd3c` | `2ac0a3da` |
|---|---|---|
| An append's p99, ms | 44 (a miss), 12, 12 | 15, 15, 13 |
| A read's p99, ms | 4, 2.8, 2.7 | 3.1, 3.7, 2.9 |
| The nodes' CPU, µs an append | 235, 187, 189 | 194, 187, 194 |

## Untried leads

Besides these, J106, J108 to J111 and many leads of the testers are untried.

**Copies, recoveries and restores**

- A log that retired keys misled still drops its uncertified end. A start ignores `missedRuns` beside an old snapshot. A restore without both certificates and bases.
- `--without-archive` at a place that the archive has left skips the check for purges. A profile whose key is newer than the copies cannot run a put-back.
- Drains beside a damaged or absent store; `node address` beside an outage; an abandoned swap of addresses.

**Purges and orders**

- A table that is damaged between the nodes' reading and a purge's `begun` stays damaged. After a purge beside a silent node with the only sound copy, that node cannot write the object again.
- A purge's mark whose own base is lost stops the repair of that volume. A lost `acme` that is deleted beside a live `acme (lost)` shows as that tenant's gap in a feed of all.
- A lost tenant that is created again under another name. A majority of fast clocks still expires events early, which a stopwatch that always ran could bound.

**Readers, clients and connectors**

- If a dead worker's saves are lost with its events, nobody can be told. A program that loads a position itself, and then starts at the end, skips after that is lost.
- `leave` after a lost joining; tickets across skewed clocks; a fenced save in a recovered tail. A `HistoryGuard` whose sender throws never answers.
- A worker-wide `consumer.auto.offset.reset` is not seen by the sink. A tenant whose name Kafka refuses stops a source with `{tenant}`. `metadata_base64` in a printed event does not import.
- With a stream erased every 1.2 s, 10 of 55 exports failed and asked to be run again.

**Stalls**

- Receipts read entries outside their turns, and a payer's lookups are not paced. A retried batch of 1,000 large entries begins again at each try.
