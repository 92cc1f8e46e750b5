# X3: restores, recoveries and restarts each believed the store in their own way

- **Found by.** A model tester, whose part was the guards.
- **How it showed.** One seal by a retired authority or an outsider kept a shard down. A recovery signed what an unsigned record said. A retired authority's record emptied a restore.
- **Cause.** Each reader had its own check, or none.
- **Fix.** All read through `StoreGate`. A restore passes over a retired authority's record if keys in force signed the shard's end. Otherwise, and for the directory, it marks that branch as signed by retired keys,
  which `newest` never takes. A put-back to before a rotation looks just the same there, so the operator must name the branch.
- **Tests.** `ForgedObjectsTest`, `NamedHistoryTest.aRetiredAuthoritysRecordEmptiesNoShardAndNoDirectory`; planted as `retired-keys-hold-a-shard` and `unsigned-record-passes`.
- **Cost.** The module `archive` now uses `directory`.
- **What went wrong, and what is left.** Dropping every retired authority's record also dropped honest ones, as a model tester showed: after a rotation, old disks undid a recovery, and the next recovery did not name the last.
  Such a record now counts if a base under keys in force holds it. `StoreForger` also runs in half of the seeds of `--archive`, `--erase` and `--recover`. A restore reports a forgery as damage, and must still end where it should.
