# The bugs of `66bfdd3c`

Each file here is one bug: how it showed, its cause, its fix and its test. This page has the state of those found in `66bfdd3c` or since. Its row names are those of the testers' list, and begin the files'
names. Files of earlier releases use other letters. All testers and readers were models.

"Fixed" means that the fix is in, and that the row's scripts passed once with it, unless [the gaps](#gaps-in-the-checks) say otherwise. Some scripts need [a changed step](replaced-tests.md).

## Open, worst first

A row with no test named has no expected failure yet.

| Kind | Row | What is open | Cause, or the next step |
|---|---|---|---|
| Loss | D13, X2 | A put-back after the archive has moved loses later holds and revocations, if the old place has no sign of the move. Otherwise it is refused. | `RecoveryArchiveOperations.protections` reads only the old place. Whole bundles are untested. A put-back also keeps no freeze or deletion. |
| Loss | D8 | One lost object of the directory hides later ones from a restart (`PutBackTest`). | `Sequels.deltas` |
| Loss | D9 | A shard whose certificates are all missing verifies and restores as empty (`PutBackTest`). | `CutFinder` looks only at certificates. [An idea](d9-restore-and-verify-miss-what-is-there.md). |
| Loss | D15 | A large bad record misses the dead letters after a transformation such as `DropHeaders`. A remade topic's identical record is dropped. | `BadRecords.report` measures the transformed record. |
| Loss | D3, D7 | All members rebuilt, with no archive (`LostMajorityTest`). An older roster, beside nodes added since (`CutOffNodesTest`). | Their files argue that no fix is possible. No second reader has checked D3's argument. |
| Loss | D8, D10 | A move between S3 servers leaves no sign in the old place. An earlier command's late orders are voided only by date, and only for rules and freezes. | |
| Gone | G1's forged mark of a true base (`ShardPurgeTest`); G3's `filters` and `occurred_at`; G4; G5; G7's two exports; G9 | As listed | The purge's progress must become committed records, at level 5. [The design](../purge-records.md) has had no second reader. |
| Gone | G10 | Expiry waits after most clocks were fast (`RemovalOrdersTest`). | [One fix lost data, and was undone](g10-events-outlive-their-retention.md). |
| Wrong | new, from E11's fix | After a recovery, TypeScript sends its kept unknown append before the replayed ones. | `Appends.#settleDoubt` has no guard of the history. |
| Wrong | E9 | `StringConverter` merges keys that are not UTF-8. | `UnsafeSettings.ofSink` accepts it. [More](e9-connectors-store-wrong-data.md). |
| Wrong | E2's repeat (`GapsTest`); E3; E4's page; E5's `feed` call and usage; J21, J24, J28, J30, J35 | As listed | Readers need one owner, and a test against a plain model. [E2 needs a format](e2-feed-by-time-beside-a-gap.md). |
| Wrong | E7's late commit (`RemovalOrdersTest`); E8's partition, fast clock and failed sync; E12's OpenAPI receipt; J34 (`RemovedAnswersTest`) | As listed | J34 needs a flag in the base, at level 5. |
| Security | X2's old command; J42; J45; parts of J43 and J44 | As listed | Not tried, but for those parts. |
| Refusal | new, from E5's fix | An exported event of about 1 MiB of indented JSON does not import. Spaces around a value are still dropped. | It is printed twice, and a line holds 2 MiB. |
| Stall | N2 to N5; N7 | As listed | Not begun. |
| Stall | new | `usage` after erasures holds a neighbour's feed for 17 s. A list of 1,000 lagging positions never answers, and is read on after its caller has left. | Of N2's kind: `RemovedUsage` bounds steps and not bytes; `Positions.list` has no deadline. |
| Stall | N6 | `frames-in-flight` has not been run since Y1's fix. | |
| Stall | new | [A full disk spends its last reserve](full-disk-spends-its-last-reserve.md). [An abandoned move hides nodes](abandoned-move-hides-nodes.md). | A pause that was added makes `FullDisksTest`'s seeds pass, and is no fix. |
| Checks | Y2, Y3, Y5 to Y7; Y4 but for J92, J96 and J99 | As listed | The simulator's purge now survives a failed listing, but Y2's seeds were not rerun. |

## Fixed

| Kind | Rows |
|---|---|
| Losses | D1, D2, D4 to D6, D11, D12, D14, D16, G1's trim; D3, D7 to D10, D13 and D15 but for the above |
| Removals | G1's empty marks, G2, G3's spool, G6, G7's kept pages, G8, G10's many retentions and restored ages |
| Security | X1, X3 to X6, X2 but for the above |
| Wrong answers | E1, E6, E10, E11; the rest of E2, E4, E5, E7 to E9 and E12 |
| Stalls and checks | N1, Y1 |
| New finds | [Expiry after a put-back](expiry-not-paused-without-a-retention.md), [old places and eras](old-place-and-old-era-pass-for-current.md), [`--expect`](expect-passes-without-the-event.md), [erasures on full disks](erasures-eat-the-reserves.md), [parked batches](batches-stall-an-election.md), [a current reader](feed-of-all-never-says-caught-up.md). What testers broke in a fix is in that fix's file. |

## Gaps in the checks

- **Not seen to fail without their fixes:** the tests of D8, D9, X3, X4, D13's purges, G1's marks, G2, D14 to D16 and E9 to E12; `WaitsTest`; and those of the second fixes to orders. Their scripts did fail before.
- **Scripts not rerun:** most variants and controls, D8's `RECOVER=1` too; G2's two on old marks; the sink's backward commit; `sink-reorders-after-a-rebalance`; those of E9, E10, E7's ids, E11's `bigint`, and E12's `skip-expired` and `stopped-worker`; the one for erasures on full disks.
- **No test in the repository:** J8; the alarm for a damaged entry that is set aside; rebuilt members beside a silent store; `node lost` beside blank old nodes; TypeScript's distant and cut-off nodes; X5's saves that are already stored.
- **No tester has aimed at** the nodes' gate before deletions, `node remove` and drains, the purge's fixes, D9, X1, X2, X4, X5, N1, or the fixes of what testers broke.
- `sim/plant` was run only for the patches that were added or changed, and not for all of those. `--recover` no longer catches `put-back-cursor-goes-to-the-cut`, though a test does.
- The simulator's store forges objects only in scripted restarts. Its operator lacks `DirectoryAlignment`, the archive's orders, the purge's check and last copies.

## Costs

| Fix | Cost |
|---|---|
| D8 | A power cut that also takes the store keeps shards down until the store, or an operator, is back. |
| D4, D5 | Each member reads a volume back before its own trim. At five replicas that is at least 9 bytes fetched for each one archived, where it was 5. This is calculated, and may worsen N5. A member behind a trim waits out the store's outage. |
| D1 to D3, D5, D7 | Recoveries and removals refuse beside silent nodes, until those are named. |
| D13 | A shard with a lost history is not purged until that is dropped, which a hold forbids. |
| G6 | Each erasure forces a volume, and is unknown while the store is down. |
| X2 | Small extra requests for each page that was read ahead. |

`bench/run skewed:50000`, with `TMPDIR=/dev/shm MEASURE=6 SETUP=5 WARMUP=5`, ran three times in turn on 32 cores. It has no archive and no HTTPS, so it shows none of the costs above.

| | `66bfdd3c` | `fca1f5cd` |
|---|---|---|
| An append's p99, ms | 37 (a miss), 15, 13 | 17, 15, 14 |
| A read's p99, ms | 5.1, 3.3, 2.8 | 3.5, 3.5, 2.9 |
| The nodes' CPU, µs an append | 277, 202, 191 | 201, 207, 184 |

## Untried leads

Besides these, J105 to J111 and most leads of the first testers are untried.

**Seen once**

- A purge beside a move and a node's way back said that retired keys had signed a shard's end, with no rotation.
- `hold add` ran out of time on "still archiving", just after `cluster upgrade`, on overloaded cores.
- Writes stalled for 38 s before the fixes, and 48 s after, in runs of the promise check on three busy cores.

**Copies and recoveries**

- `LastReadings` counts "no certificate found" as read, and needs a certificate in force, which an idle shard may lack after a rotation.
- `OverruledLogs` sets a whole log aside after one failed reading, and may stay halted if there is no room.
- Disks from before `archive set` ask no store.
- A put-back's required orders are only in memory, it skips holds of tenants made after the copies, and its check for purges reads only the old place.
- `--from N` applies to every shard. `--dry-run` takes no orders from the archive. A second search for lost tenants can shorten a set-aside file.
- A restore looks for a running cluster only before it reads. `archive verify` may pass an end that only retired keys signed. `archive set` may accept a copy that a drill wrote to.
- `node address` records other nodes' waiting moves unchecked. A start ignores `missedRuns` beside an old snapshot.

**Orders**

- A flood of erasures, which pay no quota. An erasure does not flush the directory.
- `hold release` gives no order if it sees no hold, so it cannot void a late `hold add`. `ExpiryPreview` goes by events' times, and expiry by marks.
- The new command's recoveries against old nodes, which lack `directory-present`.

**Clients and connectors**

- `hawser.topic={tenant}-{type}` may let one tenant write to another's topic. The source may change metadata that is not UTF-8, and fail at a recovery despite `hawser.accept.loss`.
- A repeated `positions.save` draws a new id, so a late first try may undo a reset. `Importer` may forget an unknown outcome after `frozen`.
- Just after `cluster upgrade`, a node that is behind may give a writer a false `lost_in_restore`. A writer's guard misses a lost tenant, and a recovery between the parts of an HTTPS import.
- A sink whose converters must change may get `id_conflict` for redeliveries. `Importer.confirm` has no time limit.
- Never run: forged blocks; pipelined Java appends, groups and the source across a recovery; rotation under a checker.
- `StoreReader.usage` can read 1 GB a call. `HostedShard.wakeCommitWaits` walks every wait at each commit.
