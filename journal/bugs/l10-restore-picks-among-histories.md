# L10: a restore took a history that the cluster had given up

- **Found by.** A model tester, whose part was the archive and restore.
- **How it showed.** After `node vouch --accept-loss` or a put-back, the cluster flushed five events and a revocation. A restore exited 0 without them, and with
  the 40 events that had been given up. Likewise a drill's era won over an old cluster that had gone on with orders alone.
- **Cause.** `CutFinder` took the certificate with the greatest index, and `ArchivedDirectory` the object that went furthest or sorted first. Neither looked for a second
  history. `EraChoice` compared only shards' certificates, and took the last of two eras with one number.
- **Fix.** `ShardBranches` and `DirectoryBranches` find every branch. `HistoryChoice` follows the one that the operator names or the running cluster has, and otherwise refuses
  and names them all. An older era has gone on if it has an order that the newest lacks.
- **Not chosen.** Choosing by term: the survivor of a recovery may be many terms behind. By time, unasked: a copy of the cluster may be written to last, so that is
  the operator's `--history newest`. A record that each recovery writes: a put-back runs no command, and old archives have none.
- **Still unseen.** A recovery after which the shard archived nothing has only the old branch, so a restore brings back what was given up. Nothing flushed is lost by that.
- **Test.** `ForkTest`, and `RestoreTest.anOrderThatTheOldClusterTookAfterARestoreIsASecondHistory`.
- **Cost.** A restore after such a recovery needs `--history`. A full check reads every certificate. `--quick` lists them all, and reads them only if their count is not that of
  one chain. Each older era's directory is replayed.
