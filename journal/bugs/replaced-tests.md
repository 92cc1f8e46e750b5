# The tests that the fixes changed

## From `42b89688` on

A model that did not write the change read each of these but one, and ran none.

| Test | Change | Verdict |
|---|---|---|
| `Disasters`, on erasures | It forgets only those that one shard's new log lacks, and requires all that keys in force certify. | Stricter, which ends the waiver below. **Looser** in that a needless doubt no longer fails a seed. |
| `Disasters`, on refusals and old disks | A refusal is judged by the purge's own record, and a member is sound only in its shard's history. | Rightly different |
| `Recovery`, `Survey` | The seed's operator runs `--accept-loss` for a shard that never began, if `status` says so. Removed nodes are not heard. | **More help**, only where nothing was committed |
| `GoneIsGone` | Removed nodes are not searched. | **Looser**, by a stated limit |
| `Purger` | A chain that the store spoilt may be of a lost history. It threw before. | Rightly different |
| `Erasers`, `OnlyOrderedIsRemoved`, `SpoiltEditionsTest`, the spool's script | More is required. | Stricter |
| `KeptErasuresTest`, three cases | A real purge, one or two lost bases, and the stream's name | As strict, or stricter |
| `FreshEvidenceTest`, a misled replica; `OtherPlacesTest` | A set-aside file is required, where none was allowed. The old place must show the move at once. | Rightly different; stricter |
| `PositionLagsTest` | An upper bound is asked for, where an expected failure wished for a sure lag. A filter must change nothing. | Rightly different; stricter |
| `PutBackIT`, `PartitionsTest`, `ImporterTest`, `SourceIT`, `outcomes.test.js` | Expected failures became assertions. `SinkIT` is split, with `BadRecordsIT` and `RemadeTopicsIT`, and lost no case. | As strict, or stricter |
| [The checks of eleven planted bugs](planted-bugs-that-survived.md) | More cases, and tighter bounds | Stricter. Seeds still miss two of those bugs. |
| The script of a standalone source | It allows the first record before the refusal. | **Looser**, but nothing overtakes |
| `signup-retry-gets-anothers-key` | It takes a definite 503 too. | It shows less: no retry follows an unknown outcome. |
| `PurgeRecordsTest.anOldDiskWritesNothingBack...`; the script of a lost chain | The first passed without its guard, and now fails without it. The second takes the step that the purge now names. | **No second reader** |
| `lag-hides-unpublished-certificate`, `restore-after-forced-removal` | Each lets through the one new refusal of `archive verify`. | As strict |

## From `6883bccf` on

Five models each read another's changed and removed lines of tests, checkers and planted bugs, and its proofs. They ran almost nothing. One check is still looser: `Disasters`, on erasures under retired keys. Nobody has reread the mended `known/lib/FalsePurge.java`.

### Orders, clocks and gauges

| Test | Change | Verdict |
|---|---|---|
| `PositionLagsTest.oneWhosePlaceARecoveryHasLost` | Deleted in `ae15095f`, and not listed | **Looser**, evidently a slip in a merge. The reader put it back. |
| `RemovalOrdersTest.clocksThatWereOnceFast...` | The expected failure is now an assertion. | Stricter |
| `RemovalOrdersTest.clocksThatAreAllSlowForAWhileAgeNothing` | No alarm is asserted. | Rightly different. It still allows no removal, and `WrongClocksTest` asserts the alarm below level 5. |
| `RemovalOrdersTest.anOrderThatExpiresWhileItWaitsToCommitHasNoEffect` | `CreateTenant` for `SetRetention` | Rightly different. No test shows the other half of the open bug, a second copy that commits late. |
| `LateOrdersTest.anOrderThatNamesNoEntry...` | Three dates, the hold's survival, and the renewal | Stricter |
| `SavesInAnOutageTest.soIsOneThatChangesNothing` | Replaced by a save with filters at hand, and a refused repeat | Stricter on doubles. Looser on availability, as its author says: without filters a new save that changes nothing is refused. |
| `OnlyOrderedIsRemoved`, lapses | A new check against true time | Not looser, but it passes any lapse in a skewed shape, whose clock rates are bounded and could be allowed for. |
| The directory's `TestCluster.run`, `Removing.orderWithDate` | They name an entry, and send both copies. | Rightly different |
| The node's `TestCluster.order` | Undated | Rightly different. Only the command's tests now send dated orders to real nodes. |
| `LostPlacesTest`, `outcomes.test.js`, late saves | More cases, and another client resets. | Stricter |
| `ConsumersTest`, `TenantRulesTest`, four planted patches | A new argument, a helper, and moved lines | As strict |

| Proof | Verdict |
|---|---|
| E7: an order's last entry can commit late | It holds. A majority may have the entry before any deadline, and nodes must agree from the log alone. |
| D10: late orders below level 5 | It holds for the nodes, and so where both commands are old. It does not treat a new command's `hold add`, which could wait until every earlier order has expired, and then look again. That would close the case for clocks within their limit, at a cost of minutes. So the dagger needs the words "with an earlier command, or a wrong clock". |

### Recoveries

| Change | Verdict |
|---|---|
| `Operator.comesTooEarly` | Rightly different, and narrower. Below level 5 no seed now gives a tenant to a shard that has not begun. That case used to serve and now needs `--accept-loss`; the cost is recorded, and no test shows that the recovery then works. |
| `restore-takes-revoked-copy`: `node vouch --without-archive` | Rightly different. The script hides the store, and its verdict is unchanged. |
| `LostMajorityTest` at level 4; `mayGo` moved to `Keepers`; `UnknownCopiesTest.rebuild`; `RestoredClusterTest` | Stricter, or only moved |
| `PutBackTest.aShardApartFromTheDirectoryServesNoKeyThatTheArchiveRevokes` | Stricter: an expected failure now asserts the refusal and its reason. |
| `OtherPlacesTest` | Stricter: two more assertions, and none removed |
| `Erasers.requireHidden`, `Salvager` | New checks. The first is waived only after a false `--without-archive`, as the check of flushed events is. It passes on any refusal, so it does not show that a node answered. |
| Seven refreshed patches | The same bugs and the same checks. Three of them now also skip the wait for orders, which `shard-stands-behind-the-directory` plants alone. |
| Proof: whole bundles from before `archive set`, or from before a move with no sign | **It holds** for bundles from before `archive set`, for an old place that cannot be written until the move ends, and for a move by an earlier release: the two runs give the nodes the same bytes. **It does not cover** the two other cases in that file. Nodes that are lost in the move's first second: the command could wait for the sign before it reports the move. A restarted node with no keys for the old S3 server: it could keep them. Those two take no dagger. |

### Clients and connectors

| Check | Change | Verdict |
|---|---|---|
| `SinkIT`, a remade topic | It expected a failed task and a generation, and now all four records with no step. The old expectation has a test of its own. | Rightly different. The moved test keeps the failure, its message and the offset of 0. |
| `SinkIT`, the identical record | An expected failure became an assertion, with one more for the redelivery. | Stricter |
| The Kafka rig | The session's settings moved from the worker to each sink. | The same values |
| `BatcherTest`, `ImporterTest`, `SourceIT` | New types and a helper | As strict |
| `FeedsAcrossHistoriesTest`, J24 | It expected 0, and now the last entry before the put-back. | Rightly different. That index is exact, and is read from the log before the copy goes on. With the record archived it is still 0. |
| `GivenUpEventsTest`, all tenants | It expected 0, and now the entry before the lost tenant's. | Rightly different. A new test shows that nothing is skipped from there. A tenant's own feed is still 0. |
| `SavesInAnOutageTest.end` | The cursor comes from a feed. | Stricter: it now has the salt. |
| `outcomes.test.js`, an unknown append | The token is read first. | Rightly different. Five cases with exact sequences, as before. |
| `ReadYourWrites.checkSalt` | New | Strict again, but for a call during which its node hears of level 5. It shows that a salted anchor differs from the plain one; `checkFeed` shows that it is the right one. |
| Four planted patches | Rebased | Each plants the same fault. |

| Proof | Verdict |
|---|---|
| D16: an HTTPS import that omits `history` | **Holds.** Its part has the bytes of a new import, which must be stored. |
| D15: a topic made again before it has a claim | **Holds only for a topic that was made again before this release's plugin first ran.** Below level 5, or after a restore that lost the claim, the plugin has seen both ids, and has committed the first beside its offset. That those cases are open is a choice of where the claim lives. The dagger should name the first case alone. |
| E11: TypeScript's unknown append with no remembered success | **Does not hold as stated; no dagger.** It shows that a *late first try* cannot be stopped by a client of today's HTTPS API. But the test's order comes from the client's own second try, and a first try could carry a condition without the caller: the guard of its shard's history, which Java and `POST /v1/import` already send. That needs `history` on plain HTTPS appends, and one question for each shard. It is open and not built. |

### The purge

| Test | Change | Verdict |
|---|---|---|
| `RemovedAnswersTest`, `occurred_at` in a node's files | The expected failure became a plain assertion. | Stricter |
| `TenantVolumesTest.noRowGivesAwayWhenAnEventOccurred` | The case of level 4 is gone. | Rightly different. `EarlierRowsTest` makes the same search after a purge, and looks for the bytes too. |
| `TrimTest.checkGone` | Entries of the same size have times of their own, which are sought too. | Stricter |
| `ShardPurgeTest`: stops, overtaking, swapped keys, marks | Each keeps its cases, and gains one or an assertion. | Stricter |
| `RemovingShard` | Its sweep has the shard's level, and its rulings the shard's time. | Rightly different |
| `DamageAfterPurgeTest` | Eight volumes were added before a purge, and taken out again by the next fix. | As strict as at first |
| `sim/run --erase` | Every fourth seed begins at level 4. | Wider, with the same checks. Those seeds are no longer the runs that they were. |
| `purge-keeps-old-heads`, `purge-takes-live-heads` | Only names changed. | The same faults |
| `ShardPurgeTest`, two `assertNull(removing.gone)` | Removed | Rightly: they asked the fixture. The purge's own outcome is still asserted beside each. |
| `PurgeRecordsTest.anOldDiskWritesNothingBack…` | It shares a script that hides editions, and no longer their claims. | Slightly looser, since the old disk sees more of the purge. The reader ran it with the claims hidden too, and it passes. |
| `Purger` | It releases holds only if the store has a lost history. | Stricter |

**The dagger for a forged mark on a base that `66bfdd3c` swept holds.** The reader tried two ways to tell it from a real purge. A missing original with no edition is also what a store that loses an edition shows.
And a node that still has the log could be an old disk.

### Stalls

| Test | Change | Verdict |
|---|---|---|
| `ArchivePaceTest.play` | Its members have disks of 64 MiB. | Rightly different: the slack now follows the disk. No assertion changed, and a new case has the large disk. |
| `HistoriesTest.aCallThatHangs…` | An assertion became an expected failure with the same condition. | As strict. It accepts only its own message. |
| `SmallFlushesTest.flush` | It waits 60 simulated seconds in place of 30. | As strict in effect: the old test's bound is a ratio, which is unchanged. |
| `ClusterDiagnosisTest.anEarlierLook…` | The first look's mark ended with the term, and now ends with the history. | Rightly different: committed entries outlast a leader. A new case covers a look that no majority answered. The test is new. |
| `RenewalTest` | Its set-up is shared. | The same. Its new expected failure sleeps 1 s, so on a busy machine it could go on passing after a fix. It cannot fail falsely. |
| `OtherPlacesTest`, `Liar`, `Samples` | Additions | Stricter |
| Plants `count-a-member-that-trails`, `ask-a-full-member-to-seal`, `appends-outrun-the-archive` | They follow moved lines. | The same faults. Nobody has run them since. |

### Later changes to recoveries

| Test | Change | Verdict |
|---|---|---|
| `Disasters`, a refusal for a purge (286930aa) | If the operator's check refuses a copy from before a purge, the seed goes on without the archive, and forgets the acknowledged erasures. | Rightly different, and no failure is excused: where all copies from after the purge are lost, only a restore is left. The seed fails if such a copy survived. Two gaps: that bound is the log's end some time after the purge, so a false refusal of a copy in between passes; and the seed never makes the restore. |
| `Disasters`, erasures under retired keys (e15bc10b) | The acknowledged erasures are forgotten when `LaterErasures` says that retired keys signed them. | **Looser.** It goes by the product's own word, so a false doubt passes. And it forgets every erasure so far, also those of other shards and those in the surviving copy. It also stands for a real limit: after a rotation the command cannot keep such erasures, and refuses. To be strict: require that a signer's key is retired, and forget only that shard's erasures past the chosen copy. |
| `Disasters.awaitErasures`, `Machine.require` (286930aa) | The operator waits up to 20 s for kept erasures, and a node is given them only until they are done. | As strict: the check that they are hidden still follows. |
| `PutBackOrdersTest.itIsRefusedAtAPlace…` (2e335975) | The old place comes back while the nodes are stopped for the put-back. | Rightly different. The same refusal is required. |
| `PutBackOrdersTest`, `KeptErasuresTest`, the plant `recovery-forgets-erasures` (2e335975, 21af65cf) | Three new tests; a line number | Stricter; the same fault |
| `PutBackKeysTest.theArchivesHolds…` (4b2e4eaa) | It waited for the quiet shard to serve. It now requires no leader, and that the revoked key reads nothing. | Rightly different: the old wait required X2. Any failure of that read passes, but the missing leader is asserted beside it. |

### Later changes to clients and the purge

| Change | Verdict |
|---|---|
| `ImporterTest.aNodeThatHasYetToHearOfTheUpgrade...` | Stricter: such a node now confirms nothing, and the later loss is still asserted. Its timeout fell from a minute to 300 ms, which also bounds the calls that must succeed, so a crowded machine could fail it. |
| `BatcherTest`, `WipesTest`, `StoreForger`, new arguments in `ShardPurgeTest` and `PurgesTest` | As strict. The forger also forges deltas. |
| `ShardPurgeTest`: two `assertNull(removing.gone)` removed, and `assertNotNull` made a `LastLook` | Rightly different, and stricter. The fixture sets that field itself, and the outcomes beside it are still asserted. |
| The old disk's script, shared by two tests | It was looser for a while, and hides claims again since f5d8c1c7. |
| `Purger`: holds are released only if a history was lost | Stricter: any other refusal for a hold now fails the seed. |
| `purge-keeps-old-heads` names `PurgesTest`, and no longer `--erase` | The same bug. That the seeds catch it is no longer claimed. |

## From `2c47d8be` to `3669ebf8`

A model read the changed and removed lines of the tests, the simulator, torture, the planted bugs and the bugs' scripts, but for the readers' changes, which it wrote. Of lines that were only added it read
the simulator's checks and `Disasters`, and searched the rest for ended checks, assumptions and expected failures. It ran nothing but a dry run of each planted patch: all apply. No test file or planted bug was deleted.

### Looser

| Test | No longer checked | To make it strict |
|---|---|---|
| `GoneIsGone`, for `Purger.requireGone` | It searches a node's disk only if that node itself says that it is wiped. The old check searched every running member at the end. So a `gone` that did not wait for a node passes. | Search every running member, but for those whose disks the seed has put back since. |
| `OnlyOrderedIsRemoved`, a tenant's removal | It takes any removal that the purge's own code asked for. A purge that took a live tenant for a lost one would pass. | Also require that the directory has no tenant with that id. |
| `Purger`, holds | The operator releases all holds whenever a purge names one. That was added when seeds 9 and 77125 of `--erase` stopped there. Nothing checks that there is a lost history, so a false refusal passes. A tester found such a refusal on real nodes. | Release them only if the store has a volume that a recovery or a restore gave up. |
| `SinkIT`, dead letters | A linger of 500 ms was added so that the counts stay exact. With the default, a letter can be sent twice, and no test shows that. | One case without the linger: each letter once or twice, and none missing. |
| `SlowPagesTest`, a page of many shards | The test itself tells the window that pages were slow, so it does not show that the client measures that. It has left the server's scheduler, on which the bug showed. | Give the window a clock, and keep a case for the server. |
| `ShardPurgeTest`, "not gone" | The fixture makes the record whenever there is no damage, so these assertions test the fixture. `PurgeRecordsTest` has the real sequence for its own cases. | Take the spoilt upload and the failed rewrite through the real sequence. |
| `LostHistoryTest`, an abandoned volume | It required no problem of any kind, and now only no other history. | Also assert no damage. |
| `NamedHistoriesTest.emptiedFounders…` | It now waits until C has committed the last event, where holding it would do. So the chosen log has no uncommitted tail. | Wait for C's last index. |
| `known/gone-while-spool-files-hold-the-bytes` | It now kills the purge at its manifest, before anything is called gone. So it passes whatever the spool holds. Its control still judges a whole purge. | Kill it at each step up to its last record, or require `gone` and then search. |
| The planted `purge-keeps-old-heads` | It names `--erase` in place of `PurgesTest`, with no reason given. | Say why the script no longer catches it, or add one that does. |

Since then their authors have changed `GoneIsGone`, `OnlyOrderedIsRemoved`, `SinkIT`, `SlowPagesTest`, `LostHistoryTest` and `NamedHistoriesTest` as the last column says, and `Purger` in part. Nobody has reread those.

### Rightly different

| Test | Change |
|---|---|
| `ReadYourWrites`, a short page | It may also end once its entries have 16 MiB, and only at an entry's end. That adds a case to the promise on pages' sizes. |
| `OnlyProvenEntries` | It takes a second seal of a directory entry from before an accepted loss, only by the same key and only if it verifies. |
| `Archivist`, `Disasters` | Damage that names a forged object is allowed, since seeds now forge some. Each cut's end is judged as before. The steps differ, so the seeds do. |
| `ShardPurgeTest.aStubWhoseKeysAreSwappedIsRefused` | It asks for the event by its id, which is refused at level 5 and a known bug below. Reading the entry itself is no longer asked to fail. |
| `ShardPurgeTest`, marks and unknown objects | The marks of `gone` no longer exist, and `PurgeRecordsTest.noMarkCallsAnythingGone` follows their tests. An unknown object now fails a purge, in `LastLookTest`. |
| `ArchivePurgeTest`, `StoredRemovalsTest` | A move needs `--done`, and `gone` needs level 5. Both refusals are asserted, and the same searches run. |
| `SourceIT` | `{tenant}.{type}` is refused, and `{type}` is checked in another case. |
| `fetch-service.ts` | It saves a receipt through the generated `ReceiptToJSON`. Whether a program that saves it with plain `JSON.stringify` still works is no longer tested. |
| `StoredFormat1Test`, `FileStoreTest` | The newer format is 6. |
| `known/lost-tenants-events-outlive-its-deletion` | The recovery gets `--gone` for the silent keeper, and must still succeed. |
| `connectors/lib/connectors.py` | A tolerant sink gets the two settings for its log, which it now needs. |

### As strict, or stricter

| Test | Why |
|---|---|
| `LostMajorityTest`, all members rebuilt | A known bug is an assertion, on three seeds. The cut-off case skips seeds in which those nodes are also the whole directory, and nothing shows that case. |
| `PutBackTest`, `ArchiveProceduresTest`, `RemovedAnswersTest`, `WakingConnectionsTest`, the overtaken purge | Known bugs are assertions, with the same limits. |
| `SimulationTest` | Seeds of `--erase` must reach `gone`, and a new mode mixes purges with recoveries. |
| `GoneIsGone`, the store | It searches at each `gone`, and inside compressed pages. |
| Torture's `Bank` | It reads through the public `feed` call again. |
| `DrillTest`, `LongTailsTest`, `RulingsTest`, `RetentionTest` | More cases, and the old ones unchanged |
| `known/empty-purge-mark-makes-an-erasure-gone`, `known/lib/FalsePurge.java` | They plant the same objects, for the new layout. |
| The other tests and planted bugs | New signatures, or they follow their code. `trust-a-comparison` is written anew, and this reader has not seen it caught. |

### The readers' changes, by another model

| Test | Change | Verdict |
|---|---|---|
| `ReadYourWrites.checkFeed`, a page's anchors | Each had to equal its entry's. It may now be that or the salted one, at any level. | Slightly looser. A node that leaves the salt out at level 5, or adds it below, passes. The check also uses the product's own `TenantSalt`. To be strict: require the salted anchor once the serving node is at level 5, and the plain one before. |
| `ReadYourWrites.holds`, `OneHistory.hasEntry` | A reader's cursor may be plain or salted. | Rightly different: a cursor from before the upgrade has no salt. Both still need the hash of that very entry. |
| `GapsTest.aPlaceWithinAnEntryOutlivesAnErasure` | No longer an expected failure. The page has ranks, and the place comes from a first page. | As strict, with the same assertion. It no longer covers a place without ranks, as in a cursor of `66bfdd3c` or a page from below level 5. |
| `GroupFixture.write` | It answers a repeated id as a duplicate or a conflict, and takes a save with no version. | Rightly different: it is nearer to a leader. A save that wrongly drops its version would now be taken, where the fixture used to refuse it. |
| `FakeShards` | A cursor of another history gets `lost_in_restore`, if the test has set a cut. | As strict. Without a cut it is unchanged. |
| `WatchedStore.head` | A test can make it lag. | As strict. It is off by default. |
| `time/lib/clocks.py`, `lose_tenant` | `--gone` names the silent keeper. | Stricter: the tenant is now really lost. The step still ignores the command's exit code, which is how it came to pass for nothing. It should assert 0, or that the tenant is gone. |

### The changes that the last reader had not seen

| Test | Verdict |
|---|---|
| `BalanceTest` | As asked: every play now recovers. The known bug may still show on any of the 12 seeds. |
| `OnlyArchivedIsTrimmed` | Strict: rulings are judged too. |
| `ReadBackNewsTest` | Strict: the gap is one entry. |
| `TrimmedMovesTest.andAfterItsLeaderHasRestarted` | Strict: the members go on without the store, so only the bug gives the symptom. |
| `compare-metadata`, `lost-append-is-a-failure` | Both apply. |
| `BatcherTest` | Rightly different: no offset of a dropped partition is committed, which cannot pass an unstored record either. The others' are compared exactly. |

## From `66bfdd3c` to `d655006c`

A model that wrote none of the changes read every changed or removed line of the tests, the simulator, torture, the planted bugs and the bugs' scripts.
It ran nothing but a dry run of each planted patch. No test file was deleted. Three planted bugs were, with the code that they patched.

### Looser, as of `d655006c`

| Test | No longer checked | To make it strict |
|---|---|---|
| `BalanceTest`, two members down | The known bug may show on any of 12 seeds, where it had to on the first. It ends its play, so that cluster need not recover. | Assert after the plays. |
| `OnlyArchivedIsTrimmed`, a deleted log | It judges every deletion now, but only of events that were not set aside. The last copy of an erasure could go unseen. | Judge rulings too. |
| `ReadBackNewsTest`, news with a gap | The gap was one entry, and is nearly a volume. | A gap of one |
| `TrimmedMovesTest.andAfterItsLeaderHasRestarted` | Unchanged, but restarted members now wait for the store, which alone gives the known bug's symptom. | Let them go on without it. |
| The planted `compare-metadata`, `lost-append-is-a-failure` | They no longer apply. | Make them again. |
| `--recover` | It no longer catches `put-back-cursor-goes-to-the-cut`, which now names `FeedsAcrossHistoriesTest`. Its author saw it catch the other nine. | Find which state the seeds no longer reach. |
| `FullDisksTest` | Unchanged, but its third seed passes only by a rest in the node that [fixes nothing](full-disk-spends-its-last-reserve.md). | An expected failure over 150 seeds |
| `LayeringTest` | `archive` may use `peer` and `directory`. No promise depends on it. | Move `StoreGate`. |

The first five have since been changed as the last column says.

### Rightly different, since something now refuses or waits

| Test | Change |
|---|---|
| `PutBackTest`, a power cut with the store down | It must wait, where it had to commit. That is [D8](d8-silent-store-is-an-all-clear.md)'s cost, and narrows the promise that a shard returns once all its members run. |
| `TrimmedMovesTest`, a needed member | It keeps its log through an outage, and reads its own volumes first: [D5](d5-lagging-member-deletes-the-last-copy.md)'s cost. It has the same 30 s once the store is back. |
| `ReadBackNewsTest`, `ShardPurgeTest`'s read-back | Another's reading, or a purge's mark, must let nothing be trimmed. They had required D4 and G1. |
| `LastKeepersTest` | It levels the trims first, since the node that trimmed least is now held back. It does not assert that case. |
| `TrimmingTest`, a forged log | One lookup fails, not the whole store. Its assertion shows that the fault struck. |
| `FoundDiskTest`, `PutBackTest`'s alarm, `Disasters`, the stored clusters | An operator lets the nodes go on without the archive. |
| `ClusterDiagnosisTest`, `LostMajorityTest`, `ArchivedLossTest`, `CutOffNodesTest` | A silent node must be named or stopped, and a plain vouch recovers nothing. Most of the old commands are asserted to be refused. |
| `Disasters`, `Salvager` | The operator follows the commands' rules, and vouches again if `status` says so. A member may pause, so the seeds differ. The best copy is required as before. |
| `NodeLostTest` | Exit 1 while a shard is still down |
| `GoneTest`, `RemovedAnswersTest`, `RuleCommandsTest`, `calls.test.js`, torture's `Remover` | `retention set` gets `--yes`. A new test has the refusal. |
| Kafka's sinks | They get `read_committed`. `SettingsIT` has the refusal. |
| `outcomes.test.js` | A follower accepts a loss in every request. It had required the bug. |

### As strict, or stricter

| Test | Why |
|---|---|
| `WayBack`, `Vocabulary`, `Simulation` | Level 4 is judged too. |
| `OnlyArchivedIsTrimmed`, a trim | Each entry that goes is looked up again. |
| `Purger`, `Archivist` | A store's failure ends one purge, and the last must still succeed. The store gets a probe, as from `archive set`. |
| `LastKeeperTest` | The refusal needs no restart. |
| `CutOffNodesTest` | The moves leave one rule to refuse. A known bug is now an assertion for drains, and remains for added nodes. |
| `ShardPurgeTest`, a longer history's marks | They count for nothing after a purge, or once the log has passed them. |
| `OutcomeTest` | The call must stay open for a second, where it had to send a third copy. |
| `StreamPagesTest` | Twice the confirmations, since a page now takes two |
| `StoredClusterTest` | It waits 20 minutes for its turn at the ports, from 5. That times nothing of the product. |
| `BatcherTest` | The same cases. A failure to store is now the task's, and in `SinkIT`. |
| `SinkIT`, `SourceIT`, `LongCallsTest`, `NodeAddressTest`, `RemovalOrdersTest`, `RemovedAnswersTest`, `ArchivePurgeTest` | More cases or assertions |
| The other planted bugs | They follow their code. `recovery-beside-a-silent-node` stands for the three deleted. |
| The other tests | New signatures, fixtures or cases |

### The bugs' scripts

Each keeps its verdict. Only the part of the line that changed is shown.

| Script | Old | New |
|---|---|---|
| In `backups/`: `lib/purges.py`, `node-killed-in-a-purge-fails-cold-streams`, `restore-resets-the-age-of-events`, `verify-since-vouches-for-another-place` | `.get("level") == 4` | `.get("level", 0) >= 4` |
| `connectors/lib/connectors.py` | `"header.converter": BYTES}` | `"header.converter": BYTES, "consumer.override.isolation.level": "read_committed"}` |
| `erasure/late-release-ends-a-later-hold` | `(*KEEP, "2s")` | `(*KEEP, "2s", "--yes")` |
| `outside/lib/buckets.py` | `"--max-age", "5s"` | `"--max-age", "5s", "--yes"` |
| `rig/removals.py` | `"--max-age", f"{age}s"` | `"--max-age", f"{age}s", "--yes"` |
| `time/removal-that-stands-is-reported-as-failed` | `"--max-age", "1s"` | `"--max-age", "1s", "--yes"` |
| `known/set-aside-keeps-erased-events-and-drops-the-erasure` | `"--put-back"` | `"--put-back", "--gone", 3` |
| `recovery/fast-clock-undoes-a-later-recovery` | `"--accept-loss", *others` | `"--accept-loss", *others, *away` |
| `recovery/status-gives-no-cause`, both vouches | `c.must("node", "vouch", …)` | `assert c.show("node", "vouch", …)[0] == 1` |

## The earlier round, checked by a model that wrote none of its changes

It read every changed or removed line of the tests, the simulator and the rigs from `b6150dae` to `17b2512b`, and up to `0f12fdce` also the lines added inside old tests.
No test file or planted bug was deleted, and no seed was changed. Three tests were renamed, and are below. Three planted bugs name another class, to which their scripts moved.

### Looser, and made strict again

| Test | Had become | Now |
|---|---|---|
| The simulator's `ReadYourWrites` | Any page with an archived event could be short, once the store had been slow at any time. | Only if that very read waited a failure timeout for the store, and only at the end of an append. `page-yields-too-soon` is planted. |
| `PlacementTest` | Four members or five, in any cluster with two zones of one node | One exact size for each shard, worked out from the zones. No step may give up a seat that could be kept. |
| `CrashModelTest`, `RotModelTest` | Once their seals were real, each run had a signature of its own. So no crash or damage met a run whose seal is stored in another (`SharedEnd`), but for entries of blocks. | Each third seed writes flushes. Nothing failed. |
| `TrimmingTest`, "no alarm" | An alarm could be raised and withdrawn unseen. | It looks at all that were raised. |
| `ResumeTest`, a stream from the end | The request with neither cache header was gone. | It is back. |

### As strict, or stricter

| Test | Change | Why it holds |
|---|---|---|
| `OutcomeTest`, a cluster that is not running | A timeout of 2 s, from 40 | The call now waits for its deadline ([O5](o5-timeout-ignored-at-start.md)). The code and the message are asserted as before, and no time ever was. `FindingTheClusterTest` has the call that still gives up at once. |
| `RestoreTest`, retired keys' longer history | A note of a fork, in place of damage | The cut is asserted as before, and now also its signers. |
| `RestoreTest`, hidden certificates | Damage, in place of an exception | The command refuses damage without `--cut-at-damage`. A new test has the cut. |
| `RestoreTest`, a directory that removed its majority | Restored with that order, and not from before it | It asserts the members, and now the audit list and generations too. |
| `ArchiveProceduresTest` | The late node starts after the archive has moved. | It must still become healthy, from a harder start. |
| `S3RepliesTest`, a listing that repeats itself | Two keys, in place of one | A server may repeat the key that it was to start after, which a new test has. A missing size is no error, so the refusal is still for the repeat. |
| `S3RepliesTest`, a refused upload | One more 403 | The first is retried with the server's clock. The result is the same. |
| `TrimmingTest`, a certificate of retired keys | Seals are held back before the rotation, not after. | A rotation now gets a new certificate, and the test needs the old one. |
| `BundleTest` | No longer asserts that the next key stays the same | That was [S3](s3-old-key-certified-again.md). A new test asserts the opposite, and that both offers can be issued. |
| `LyingMemberTest`, `RotationTest`, `ProceduresTest`, `StoredFormat2Test`, `PeerLinksTest`, `ProvisioningTest` | Other ranks, levels, words or codes | Each is still exact. |
| `RollCallTest` | Asks for the status, and not for next keys | Those are no roll call now. The forgeries are the same. |
| `RelayedPassTest` | An older majority gets no pass, where it had to attest. | That was [K1](k1-pass-shown-at-level-1.md). An upgraded majority must still attest at level 1. |
| `HandshakeBudgetTest`, `ConnectionTest` | A flood refuses its own host, and not another. | That was [S8](s8-one-host-shuts-out-others.md). The rate is the same, and a new test bounds all strangers together. |
| `HttpsNetworkTest` | The common name comes from the founding. | `StoredFormat2Test` has the name that comes from a rotation. |
| `MembershipTest` | Waits for rest, and not for the older deltas | Stricter: the node must say that it lacks them. |
| `NodeAddressTest` | Exit 1 while a move is not recorded | Stricter |
| `GivingWayTest`, `DirectoryHandoverTest`, `HostilePeerTest` | A wait is gone; more cases | Stricter |
| `FeedLeaseTest`, `ReadAheadTest`, `FeedOutageTest`, `ArchiveWaitTest`, `ForwarderTest`, `WorkerTest` | New fixtures or signatures | The same assertions and numbers |
| `OldDisks`, `OnlyProvenEntries`, `RetiredKeys` | Exceptions for a log that is made again after a loss | They apply only once a script has called `acceptLoss`, which no seed does. |
| `SimulationTest` | Ordinary seeds need not reach `RUN_SPLIT`. | The landmark is new, and `--resize` must reach it. |
| `OnlyArchivedIsTrimmed` | A learner may start from a base though the archive lacks an entry. | Only one that never had the entry, and only while a majority of each configuration's voters keep it. No replica may give one up. |
| `TrimmingTest`, a certificate whose acks are lost | Holds the seals back, in place of a wait of 100 ms | The same assertions |
| `RetirementTest` | A monitor's revocation exits with 0 beside a stopped node. | A node that is cut off no longer shows it the status ([S7](s7-revoked-key-at-cut-off-node.md)). |
| `FullDisksTest`, `FailingStoreTest`, `ResumeTest` | Expected failures became assertions. | Stricter |
| `History`, `Recovery`, torture's `AppendRules` | Fewer excuses | Stricter |

### Changed by that model itself

| Test | Change | Why |
|---|---|---|
| `RenewalTest`, a worn connection | Counts the appends that its node got, and not those of all nodes | It failed on a very busy machine, where a late append is also offered to another node. A resend after a renewal goes to the same node, and still counts. |
| Torture | An HTTPS call gets 10 s, from 4. | A node may take 5 s, so the rig gave up first and the call could not be judged. |
| `CheckerTest` | Three cases of a node that had not heard of a revocation are gone. | Torture now waits as the command does, so no node is excused. |

### A second check, by another model

It read every changed or removed line of the tests, the simulator and torture from `0f12fdce` to `5951adb7`, which includes the first checker's own changes.
No test or planted bug was deleted, and no seed was changed.

| Test | Had become | Now |
|---|---|---|
| Torture's `PlannedWorkRules` | Any HTTPS append could end as unknown on a full machine. | Only during work that saw an election. [A real bug](rotation-cuts-forwarded-appends.md) then failed it. |
| Torture's `RestoreAudit`, after a put-back | A lost token could get `unavailable`, which a dead shard gives too. | Each node is asked once. None may serve it, and one must say `behind` or `bad_token`. |
| The planted `block-ack-after-a-cut` | It survived: since [K2](k2-cut-within-a-term.md) such a cut also costs the seat, which alone stops the ack. | It takes out both rules. With only K2's out, its script passes. |
| The known bug in `HttpsTrustTest` | Any other exception passed for the symptom. | Only a call that succeeds |
| The one in `AbandonedArchiveTest` | Any restore that did not refuse passed, the right one too. | Only one that takes what was given up |
| The one in `ConnectionTest` | A refusal of the flood could stand for the newcomer's. | Only the newcomer's |

| As strict, or stricter | Why |
|---|---|
| `ReadYourWrites`, `PlacementTest`, `CrashModelTest`, `TrimmingTest`, `ResumeTest`, `RenewalTest`, `CheckerTest` | As the tables above say |
| Torture's revocations, token reads at a minority, and planned work | Each judges all that it did, and more. Two kinds of planned work never shared a step. |
| Torture's new clients | They are left out once every founding seed may be gone, when none could find the cluster. |
| Torture's `archive` | Its first flush became 300 volumes. |
| Torture's put-back | It deletes every `directory-` line of the trust file, as the manual now says. |
| `HandshakeBudgetTest`, strangers together | Exact, at the two bursts that [S8](s8-one-host-shuts-out-others.md) records as its cost |
| `OnlyArchivedIsTrimmed`, a renewed base | It is judged before the store changes, and passes only if it trims nothing more. |
| `HostilePeerTest`, a repeated report | It holds back the liar's honest engine, which would withdraw the lie. |
| `FullDisksTest` | Three seeds and not one, and every full disk must empty, not one of them. |
| `ArchiveProceduresTest`, `ArchiveVerdictsTest`, `StolenAuthorityTest`, `HttpsNetworkTest`, `ReadFeedTest`, `FailingStoreTest`, `UncommittedRunsTest`, `LongCallsTest` | Shared set-ups, or scripts that moved to another class, with the same assertions and numbers |

These had not been seen to fail. Each now did, with its own symptom, once its fix was taken out, and passed with it.

| Commit | Test | Without the fix |
|---|---|---|
| `e59e3f99` | `ArchiveStatusTest.aShardWithNoLeaderIsNotSaidToHaveNoLag` | "no lag" |
| `9c75ede4` | `ArchiveStatusTest.aMoveIsNotCompleteWhileALeaderUsesTheOldPlace` | The flush exits with 0. |
| `06cadb53` | `RacingCommandsTest.aSlowClockLosesNoRecordAndKeepsNoOperatorLockedOut` | The record is refused as expired. With only the other half out, the new admin key is unknown. |
| `386f7fec` | `RacingCommandsTest.aBundleFromBeforeTheAuthorityChangedIsNotAdded` | The node is added. |

### A third check, by another model

It read the second checker's own changes (`ad9331df`, `7fe8c51f`, `f8e82a8e`, `66b2fccf`), and what `5a5e4cee`, `bd56ab99`, `e58982d7`, `fcee8c44`, `20804700`, `d0fad4dc`
and `f1660614` changed in existing tests, checkers and invariants. No test or planted bug was deleted, and no seed was changed.

| Test | Had become | Now |
|---|---|---|
| The invariant in `RecordWriter.rebase` | Any base that trimmed nothing more passed: an older one too, or a first that trimmed nothing. | Only one that ends later than the replica's own. `TrimTest.aBaseThatTrimsNoMoreMustBeNewer` |
| `OnlyArchivedIsTrimmed`, a renewed base | Any replica's could lack an entry, once some learner had started without it. | Only that learner's |
| Torture's `RestoreAudit`, after a put-back | Once one node had refused a lost token rightly, the others could fail in any way. | They may only be `misrouted` or `unavailable` besides. |

| As strict, or stricter | Why |
|---|---|
| The simulator's `Recovery` | It vouches in a subset of the states in which it did. |
| `PlannedWorkRules`, a 504 on a full machine | The old excuse, with one more condition |
| The known bugs in `HttpsTrustTest`, `ConnectionTest` and `AbandonedArchiveTest` | Each accepts less. The last also fails if the restore comes to refuse. |
| The planted `block-ack-after-a-cut` and `move-without-a-last-look` | The same faults, in today's code. No test tells the first one's rule from K2's, which covers it. |
| `LastCopiesTest` | `FailingStoreTest`'s five scripts, with the same numbers and assertions |
| `TrimTest`'s power cuts | The old 60 seeds run unchanged, and again with renewed bases. |
| `UnevenWorkTest`, `ArchiveSummaryTest`, `ClusterDiagnosisTest`, `TroubledCluster`, `Samples` | New signatures or samples. The other commits only add tests. |

It then read the changes from `6cbba67b` to `c8a19e79`. None had to be made strict again.

| Test | Change | Why it holds |
|---|---|---|
| `TrimmingTest.soDoesAnEmptiedReplicaAfterAMove` | Its move replaces two members, and a new one is emptied. | It still fails with `Trimming.renewBase` taken out, which was run. Its old case now waits for the store: [a cost](emptied-in-turn.md), which another test asserts. |
| `LastCopiesTest` | The known bug became assertions. | The second emptied member must not count until the volume is mended. Checks end where they did. |
| `StaleMajoritiesTest` | Its first case has no removed node. | The old case is asserted with the opposite, safer answer. |
| `ReturningMemberTest` | The member is also cut off while it is away, and need not restart. | The eight old cases remain, and its log must now equal the leader's. |
| `SlowLinkTest`, an upload | The known bug became the best of five tries. | It would miss a copy that is only sometimes sent. Its author saw all five copied without the fix. One try would be stricter, but any starved thread rightly causes a copy. |
| `StoredClusterTest`, a new node's folder | One more append, after the node has joined | Formats 1 and 2 count exactly, as before. In format 3 the new node must hold one event, as before, and the old node two. The event that a base may cover is still read at the new node. |
| `SlowLinkTest`, a short read | It goes to the silent node, and asserts that. | Stricter: it had passed without its fix. |
| `BusyDirectoryTest`, `Samples`, `Liar`, five planted bugs | Shared set-ups, renamed messages, moved code | The same assertions and faults |

### A fourth check, by another model

It read the third checker's own changes (`3ead1fc1`, `ecde45d3`, `4e56eb8b`), `502a04b3`, and the test that replaced the known bug of emptied members.

| Test | Had become | Now |
|---|---|---|
| Torture, after `hung-store` | Planned work waited 35 s. No answer was wrong meanwhile, and no promise says how soon reads work after an outage. But it hid [a fault of the node](torture-errors-with-s3.md), by a change of the test's timing. | The node is mended, and the wait is gone. |
| Torture's phases of planned work | A machine counted as full beforehand if it was so before the phase. So work that filled it was excused from its second phase on. | Only if it was so before the first. A case in `CheckerTest` |
| `LastCopiesTest.membersThatAreEmptiedInTurnKeepADamagedVolume` | The known bug asked for a copy. With the checks ended, any object of the volume's name passed for one. | It must have the sound volume's bytes. |

| As strict, or stricter | Why |
|---|---|
| `RecordWriter.rebase`, `OnlyArchivedIsTrimmed`, `RestoreAudit` | Each accepts a subset of what it did. `Trimmer.trimmedAfter` keeps to the new invariant. |
| `TrimTest`'s renewed bases | It skips only those that the invariant now forbids. |
| Torture's HTTPS during `evict`, `retire`, `add` and `repair` | Every call that was judged still is, and more. |
| `ClusterDiagnosisTest`, `ArchiveSummaryTest` | A new signature and a shared set-up, with the same assertions |
| `LastCopiesTest.aNeededMemberThatIsBehindANewLeadersTrimWaitsOutAnOutage` | It is new, excuses one wait, and requires a base and a commit once the store is back. |
| `PeerLinksTest.garbageAndIdleConnectionsDoNotLockOutAPeer` (`33e726a8`) | Its assertions are the same, and the peer still links after 600 idle connections, which must have overflowed the port. Only the race between reading and evicting is gone. |

### A fifth check, by another model

It read the fourth checker's three changes (`1c200ca4`, `53e3dfa7`).

| Change | Verdict |
|---|---|
| No wait after `hung-store` | Stricter: planned work is judged up to 35 s sooner, by the same rules. |
| A machine is full beforehand only if it was so before the first phase | It is the rule from before `4e56eb8b` split work into phases. Against that commit's rule it fails one case more, and excuses one: a machine that was full before the work, had room for 3 s, and is filled by a later phase. |
| The mended volume's bytes | Stricter. The bit is flipped back just as the object is removed, so no node sees a sound one in the store. |
| `Stage`'s level | Every older scenario plays at the level that it did. |

It also ran four tests with their fixes taken out. Each passes with its fix.

| Test | Taken out | Failed with |
|---|---|---|
| `RetirementTest.aRemovalIsNoOlderForItsSignersSlowClock` | A removal is aged by its order's time again | `[]` for `[5]` |
| `StaleMajoritiesTest.aRemovedNodeIsPartOfSuchAMajorityUntilItHasHandedOver` | Removed nodes count in no majority | `[]` for `[1, 2, 3]` |
| `ClusterDiagnosisTest.aFormerMembersCopyComesAfterAMemberThatIsOnlyDown` | The two steps before the former member's copy | Advice that lacks them |
| `ReadFeedTest.aPositionCountsNothingOfAnObjectThatWasNotFinished` | `FeedPrinter` as it was before `eb12519f` | 8 events for 9, in three runs of three |

Nobody else has checked its own changes. In `CutOffTest` the known bug's scenario is now an ordinary test at level 3, and expected to fail at level 2.
The pair's test runs at both levels. `HttpCluster`'s keys name the entry that issued them, as real ones do.

### A sixth check, by another model

It read every changed or removed line of the tests, the simulator and the planted bugs from `9afa467e` to `682f99b4`. No test or planted bug was deleted, and no seed was changed.

| Test | Had become | Now |
|---|---|---|
| `CutOffTest.nodesThatAreCutOffDoNotCallANewKeyUnknown` | Unchanged, but level 3 now asks the directory, so it no longer reached the rule that lower levels still use. | It runs at levels 2 and 3. |

| As strict, or stricter | Why |
|---|---|
| `CutOffTest`, the pair and the slow peer | The same steps, waits and bound of 0.6 s. The pair runs at both levels. The known bug is an assertion at level 3, and keeps its symptom at level 2. |
| `HttpCluster.key` | The key names the entry that issued it. Every node has that entry before the key is returned, so no refusal can turn into a wait. |
| `ReturningMemberTest` | The vouches moved to a method, with the same nodes, order and waits. |
| `ClusterDiagnosisTest`, `LostMajorityTest` | Other words, matched as exactly as before |
| `ArchiveProceduresTest`, a move's first copy | The read must now succeed at each node. The known bug is left only after a restart, with the same symptom. |
| `GuardedStoreTest` | Its hung call now also holds up an interrupter. The trickle's test closes no stream, so the new permit in `close` cannot end its wait. |
| `SlowPagesTest`, `MockCluster`, `Stage`, `FailingStoreTest`, `Liar` | Shared fixtures, one more case, or more messages to lie in |
| Four planted bugs | Three follow their code. `call-a-new-key-unknown` is now of level 3, and its old change is `call-a-new-key-unknown-at-level-two`. |

Nobody else has checked its own changes: that level, and logs of other lengths in `ClusterDiagnosisTest`'s fixture, whose default is as it was.

### Planted bugs that survived the last whole run

| Bug | Why | Now |
|---|---|---|
| `leader-never-doubts`, `emptied-member-forgets-the-proof`, `rival-only-at-the-end` | At level 3 a recovery leaps, so the lost log no longer wins. | `ReturningMemberTest` plays those scripts at level 2 as well, and catches each. |
| `misled-keeps-its-seat` | The comparison with the leader's commits mends the same scripts. | It takes out both rules. No test tells whether giving up the seat is needed by itself. |

The model that made these changes was the only one to read them.

### A second reading of the read-back index's scripts

A model that had not written the change compared `LastCopiesTest` with its form at `f45d607b`, and split it by job.

| Had become | Now |
|---|---|
| Three scripts ended all checks, since `OnlyArchivedIsTrimmed` required a majority of the voters to keep what the archive lacks. | They run under every check. That one now forbids any keeper, member or not, to delete such an entry. |
| Scripts of members that are away, full, needed or emptied beside a move were deleted. | Six are back. Those about the poll's own states, and the two outages that no longer stall, are not. |
| `norDoesTheLastKeeperWhenItFallsBehind` repeated another, with a weaker assertion. | Deleted. |
| `aLostBaseBetweenOthersIsWrittenAgain` waited for a deletion and not for the move, which is where the copies now go. | It also compares the bytes. |
| No script caught `full-skips-past-the-read-back` or `away-member-releases-a-move`. | Each has one. |
