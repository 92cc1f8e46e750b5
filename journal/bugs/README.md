# The bugs of `66bfdd3c`

Each file here is one bug: how it showed, its cause, its fix and its test. This page has the state of those found in `66bfdd3c` or since. Its row names are those of the testers' list, and begin the files'
names. Files of earlier releases use other letters. All testers and readers were models.

"Fixed" means that the fix is in, and that the row's scripts passed once with it, unless [the gaps](#gaps-in-the-checks) say otherwise. Some scripts need [a changed step](replaced-tests.md).

## Open, worst first

A row with no test named has no expected failure yet. A dagger marks a proof that no fix exists.

| Kind | Row | What is open | Cause, or the next step |
|---|---|---|---|
| Loss | D7 | With no archive, an older roster beside nodes added since (`CutOffNodesTest`)† | [A second reader checked the proof](d7-older-roster.md). |
| Loss | D8, D13 | Whole bundles from before `archive set`†, or from before a move whose old place was down until the nodes were lost† or until a second move (`PutBackTest`). Below level 5, also until every node had restarted. | [The last two need a record](old-place-and-old-era-pass-for-current.md). |
| Loss | D10 | Late orders below level 5, but for this release's orders about a tenant's rules (`LateOrdersTest`) | [The proof](d10-late-order-ends-a-hold.md) holds for an earlier command, or a wrong clock. |
| Loss | new | [Most clocks stay fast](fast-clocks-expire-events.md), and events expire early (`WrongClocksTest`)†. | That looks the same as a suspension or an outage. Short jumps are guarded. Clocks that stay slow for an hour, or are slow as a leader starts, do it too, with no test or proof. |
| Loss | new | [A hold cannot call back the one deletion of a drop that is on its way](hold-during-a-drop.md) (`PurgeRecordsTest`). | The rest of the drop stops. |
| Loss | D15 | The sink drops the identical record of a remade topic that had no claim. A lost claim that no task knows has the replay stored twice (`RemadeTopicsIT`). | [More](d15-sink-drops-records.md) |
| Gone | G6 | A recovery misses an erasure whose volume and all later bases and certificates are lost†, and an expiry that was not archived (`KeptErasuresTest`). With no test, also one that reaches into what `--without-archive` copies replaced. | [A second reader checked the proof](g6-erasures-that-no-certificate-shows.md). |
| Gone | new | [A restore with a cut](restore-with-a-cut-undoes-an-erasure.md) only names the erasures that keys in force do not prove. A cut of the directory loses later deletions of tenants (`RestoreTest`). | The deletions were not tried. |
| Gone | new | [`erasure list` does not see a bucket's old versions](old-version-is-called-gone.md) of objects that were copied back (`LastLookTest`). | A purge does. |
| Leak | X1 | A node that once held two shards can leave a forged position behind (`PositionLagsTest`). | [More](x1-lag-gauge-tells-stream-names.md) |
| Wrong | D16 | A source without transactions copies new events between a put-back and its command (`PutBackIT`)†. | [A second reader checked the proof](d16-writers-pass-a-recovery.md). |
| Wrong | E11 | TypeScript's unknown append, below level 5 or before a put-back's command (`outcomes.test.js`) | [More](e11-typescript-order-and-bytes.md) |
| Wrong | E7 | An order's last entry can commit late (`RemovalOrdersTest`)†. | [A second reader checked the proof](e7-order-reported-as-failed-or-absent.md). |
| Wrong | new | [A recovery stores a refused append](recovery-stores-a-refused-append.md) (`OverruledTailTest`). | The proof† holds where the archive has nothing of the later term. No code was tried for the rest. |
| Wrong | J21†, J28†, J30†, D16† | [Ignored gaps](j21-http-program-ignores-gaps.md); a bare index (`OldCopiesTest`); [a purged id](j30-another-event-with-a-purged-id.md) (`RemovedAnswersTest`); an HTTPS import that omits `history` | Second readers checked all but J28's. |
| Wrong | J24, J25, J34, G1† | Only below level 5, or for what level 4 archived (`ShardPurgeTest`) | [A try at J25](j25-swapped-keys-in-a-stub.md) failed an honest store's retries. [The limits](../purge-records.md#limits) |
| Wrong | new | One lost history in 4,096 gives `bad_token`, and not `lost_in_restore` (`LineageTest`). An HTTPS import that passes `history` between tenants' keys can get a false 410 after a restart. | [The first](seeds-that-failed.md) needs a new cursor. The second was seen once. Both are refusals. |
| Security | J43, X2 | A drill that cannot reach the real archive by its first name; the command of `dd38d47e` beside a newer kind of key (`RuleCommandsTest`); only the command checks `--end-lost-holds` | [More](j43-j45-what-the-limits-cover.md) |
| Stall | D16 | **New with its fix:** a sink with over 100 to 256 shards stops if a task starts beside a restart of all of a shard's members (`WriteMarksTest`). Any idle writer stops after 16 (`FeedsAcrossHistoriesTest`). | The offset's note has no room for each shard. The fix stays, since the old bug was a loss. |
| Stall | N6 | `frames-in-flight` passed 1 of 3 runs on 15 nodes. | [Every run](n6-frames-in-flight.md) |
| Stall | N5 | `bench/hour` failed twice, at minutes 26 and 36. | The first cause is mended. [The second is CPU that grows with the archive](../the-hour.md). |
| Stall | N3, N7 | J53 to J62 but for part of J62; J64 to J66, J69, J72 over HTTPS, J74, J76 to J78, J80 to J83, J97; saves whose ids do not rise, in an outage; a shard that is full of 20,000 rules; a batch of 1,000 large repeats | No code was tried for most. The README names their tests. J54, J56, J58 and J62 would need a format. |
| Stall | new | [A lost index](damage-after-a-purge-ends-archiving.md) or [base](lost-base-blocks-every-purge.md) of a purged volume is never made again (`DamageAfterPurgeTest`). [A lost base](lost-chain-blocks-later-erasures.md) can keep erasures from being gone. | No fix was tried. |
| Stall | new | Founders that restart before their kept erasures are made need a second recovery. Emptied founders cannot be sent purged entries, and those that went on without a purge wait after a restart (`StalledRecoveriesTest`). | [About one seed in 300 of `--erase --recover` fails so](seeds-that-failed.md). The first needs a new message. |
| Stall | new | **New with its fix:** [a hold on any tenant can stop a drop half-way](hold-during-a-drop.md), and that shard's purges with it (`PurgeRecordsTest`). | The deleted part no longer shows whose events it had. |
| Stall | new | Members whose trims are behind slow all of their leader's shards (`ArchivePaceTest`). Exports can fail beside frequent erasures. | |
| Checks | Y3, Y4 | Only scripts check the last copies before a removal. No seed fails on a needless doubt of a recovery, or makes the restore that a refusal advises. Those of `--erase --recover` set no retention, and only scripts purge cold streams. | |

## Fixed

| Kind | Rows |
|---|---|
| Losses | D1 to D16 and G1, but for the above |
| Removals | G2 to G10, J26, but for the above |
| Security | X1 to X6 and J42, but for the above. [Stated limits and promises cover J44, J45 and the rest of J43](j43-j45-what-the-limits-cover.md). |
| Wrong answers | E1 to E12, J24, J29, J31, J33 to J35, J105, but for the above |
| Stalls and checks | N1, N2, N4, N5's archiving, trims and index, most of N3, J50, J63, J70, J71, J73, J72 in Java; Y1, Y2, Y5, Y6, most of Y3 and Y4, J92, J95, J96, J99, J101. A tester's copy of the rig caught Y7's planted fault. |
| New finds | Each has a file whose name begins with no row's. What testers broke in a fix is in that fix's file. |

Four promises have changed. A page may end at 16 MiB (LM4), `usage` gets 503 until it has counted (RD11), and a save whose id does not rise can be refused in a store's outage (FD26). The lag of most filtered positions in a large cluster is only an upper bound, in a gauge of its own (ST9).

## The last whole runs

| Check | Build | Outcome |
|---|---|---|
| All 268 scripts, once each, with no variants | `42b89688` | 257 were right. Three could not fetch packages in a namespace, two had been given the wrong earlier release, and three needed [a new step](replaced-tests.md#from-42b89688-on): those eight were then right. [One was a bug](burst-outruns-the-pace.md), since fixed. Two of `sites` ran on full cores: one could not start, and `leader-keeps-shards-it-cannot-send` failed 661 appends. |
| 105 of them again, and then 160 others | `ff46fd07`; `97af7c12` | The 105 were right, and 156 of the others, with `leader-keeps-shards-it-cannot-send`. None showed its bug. The rest could not fetch packages or start in time, or never got the order of names that they need. |
| All 480 planted bugs | `42b89688` | [Eleven survived](planted-bugs-that-survived.md), and each is caught now. On `4d9d685d`, the 37 that are new or changed since were all caught. |
| 1,000 new seeds in each of ten modes | `9598ec33` | Five of `--erase --recover` stalled, and none broke safety. [Three are fixed](seeds-that-failed.md). |
| 1,000 more of `--erase --recover`, and of `--recover` | `4d9d685d` | Four failed, and **none is traced.** 860101 and 860288 stall, and so does `--recover` 860957. 860235 gets `bad_token` for a lost cursor, as in the open row. |
| A tester's record against the promises | `42b89688`; `d1e1f500`; `1037e576`; `0f47f840` | 313,284 calls through 98 faults, and three shorter runs, with no violation. One run on full cores took over 90 s to recover, and another stalled for 37 s beside a freeze and three kills. Neither is traced. |
| A roll from `66bfdd3c` under load, with an archive | `42b89688` to `0f47f840` | Eight runs passed, beside purges, moves and kills, on a folder and on SeaweedFS, and back. |

## Gaps in the checks

- **Testers still find bugs.** The last three with an hour made 25 finds, and four testers of the fixes made 13 more, eight of them caused by those fixes. No tester has run the last fix to clocks (`41f27840`), or the last to the sink, TypeScript and the lag gauge.
- **Only read by testers:** the fixes to old manifests, misled logs, swept bases, failed syncs, lost tables and old S3 keys. Nobody sent forged blocks to a real node.
- **Not seen to fail without their fixes:** some of the second fixes to orders, five cases of the purge and the upgrade, three new tests of the connectors and TypeScript, the filters' walk, and `archive set`'s wait. A restore that names an earlier restore's erasures has no test.
- **Scripts** ran mostly without their variants or controls. Four of G4 pass with `hidden`, and two of G2 by a refusal, so they show little.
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
| J35, X1 | A survey of lag calls other nodes. A node can learn when any shard took an event. With more nodes than replicas, most filtered positions have only an upper bound. |
| D8, D13 | An old store that hangs holds up a node's archiving for 30 s after a move. During a move between S3 servers, the bundle holds the old keys. |
| D10 | Below level 5, an order about a tenant's rules takes two round trips for each earlier one. |
| D16 | About 8 characters a shard in each of the sink's offsets, and [a stop](#open-worst-first) where they do not fit. Any recovery stops a source without transactions. |
| E11 | The leader checks each TypeScript append's history, and refuses a wrong guess once. |
| G6 | A recovery reads every base of a shard while that is down, and refuses beside an erasure that it cannot keep. A restored shard answers 503 until it has made its kept erasures. |
| Clocks | After a suspension, or when a slow clock is set right, expiry is late by up to a thirty-second of the age, or a day. For an hour after a clock jumps back, downtime adds no age. |
| Purges | Each reads the new part of the index once, and waits for repairs. A reader of server-sent events that is over 2 s behind reconnects. |
| N5 | With an archive, a leader takes about 4% of its disk a second at most, or 64 MiB if that is more. While one node cannot use the store, each peer leaves an object of one byte a minute there. |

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

Two more sets compared `2ac0a3da` and `d328ba8e`. In each, the host kept the first run of `66bfdd3c` waiting for cores.

| | `66bfdd3c` | `2ac0a3da` | `66bfdd3c` | `d328ba8e` |
|---|---|---|---|---|
| An append's p99, ms | 44 (a miss), 12, 12 | 15, 15, 13 | 73 (a miss), 12, 11 | 12, 13, 13 |
| A read's p99, ms | 4, 2.8, 2.7 | 3.1, 3.7, 2.9 | 6.3, 2.8, 2.4 | 2.8, 2.9, 3 |
| The nodes' CPU, µs an append | 235, 187, 189 | 194, 187, 194 | 253, 179, 177 | 181, 183, 193 |

## Untried leads

Besides these, J106, J108 to J111 and many of the first testers' leads are untried.

**Copies, recoveries and restores**

- A profile whose key is newer than the copies cannot run a put-back. The search for unkept erasures may outlast its 10 minutes.
- A drill passes if the real archive is not mounted on the operator's machine, and for about a second at a move's new place.
- `--without-archive` with the store down can go on from a copy from before a purge. That shard may never archive again.
- A move between two real S3 servers with different keys. A second restore of an idle shard may believe erasures of retired keys that the first refused.
- An earlier build's record of a restore lists orders by id only, so the old cluster may be taken to have gone on.

**Purges and orders**

- If a lost history came back only with a move's first copy, and a stopped drop has deleted its bases, the next purge may take the rest for abandoned uploads, even under a hold.
- A drop lists every tenant's rules before each object, which may be very slow with 40,000. A file server's read-only `.snapshot` folder may stop every purge.
- A purge's mark whose own base is lost stops the repair of that volume. While no purge is recorded, one forged mark turns off the wait for repairs.
- Long purges on a timer may overtake each other for ever. `LastLook` may pass a dropped history with higher terms. The first purge at level 5 during a long merge.
- A lost tenant that is created again under another name keeps its old events, since nothing ties the names.

**Readers, clients and connectors**

- If a dead worker's saves are lost with its events, nobody can be told. A program that loads a position itself, and then starts at the end, skips after that is lost.
- Only read: `leave` after a lost joining, a fenced save in a recovered tail, two unknown `saveAsync` calls, and `metadata_base64` in a printed event, which does not import.
- A tester once saw a group that was not told of a recovery, and did not trace it.
- Connect commits no leader's epoch, so any sink skips part of a partition that is truncated and refilled while no task runs. Two prefetches from offset 0 at once could pass the sink's check for a remade topic.
- A tenant whose name Kafka refuses stops a source with `{tenant}`. `$hawser/claims` is not counted, and cannot be erased.

**Stalls**

- A false report of a member's room. More than four lost objects of heads. Erasures on shards with millions of streams.
- `status` once said healthy while a node could not write to the store.
