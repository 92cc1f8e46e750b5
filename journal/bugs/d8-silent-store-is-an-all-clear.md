# D8: a silent store let old disks go on

- **Found by.** Model testers, whose parts were the known issues and erasure.
- **How it showed.** Whole bundles were put back while the archive was unmounted, or from before a change of authority. Versions were acknowledged twice, purged events were served, and held events expired.
- **Cause.** After 5 s with no answer, `OutdatedLogs` let a restarted replica stand. `Sequels` dropped what the old directory could not verify, and read only 32 objects, which an old fork or junk could fill.
- **Fix.** A restarted replica stands only on the store's answer, or after `node vouch --without-archive`, which `status` names. An empty store is no answer, and an answer lasts a minute.
  `StoreGate` follows the archived directory to later keys. The search has no limit on what it reads, and crosses a lost certificate by the bases' links.
- **Tests.** `PutBackTest`, `ArchivedLossTest.aPowerCutThatTakesTheStoreWaitsForItOrForAnOperator`; planted as `silent-store-is-an-all-clear`, `empty-store-is-an-all-clear` and `later-authority-is-not-followed`.
- **A test that showed nothing.** `later-authority-is-not-followed` survived at first. The simulator puts back no keys, so that shard waited for want of votes. The test now also requires the store's verdict.
- **Cost.** A power cut that also takes the store keeps the cluster down until the store or an operator is back. An object of unknown signers makes a node replay the archived directory, at most once a second while it searches.
- **What went wrong, and what is left.** The first version required the store to have the newest base, which stopped a restart in the middle of a move. A model tester found that a node which served no shard refused the
  override, which only the simulator had run, and that members rebuilt from their first bundles passed for founders. Both are mended.
  [A lost object](lost-object-hides-later-ones.md) and [a node without the store](one-node-without-the-store.md) have files of their own. Whole bundles from before `archive set` know of no store to ask,
  so they start. Only [the put-back's command](d13-put-back-loses-holds.md) can tell, and it refuses.
