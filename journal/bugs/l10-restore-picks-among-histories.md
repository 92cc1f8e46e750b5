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
- **The first fix was incomplete,** as a model tester of the archive showed within the hour.
  - A shard that took no event after the recovery archived nothing, so there was no fork to see, and the restore revived what had been given up. A new leader now lists the store's
    newest certificate, and cuts a volume if that is past its own (`AbandonedArchiveTest`, and the planted `recovery-leaves-no-mark`).
  - `--history newest` dated a branch by its last event or record, even one from before the fork. So a directory that took no order after a put-back lost to the abandoned one,
    and the flushed events went with it. A branch with nothing dated of its own must now be named.
  - A certificate by members that only the abandoned directory had seated was called damage.
- **The second fix left a gap.** `--accept-loss` reported success before that volume was in the store, and with the store down it did so for as long as the outage lasted. The command now flushes the named nodes' shards, and
  fails if it cannot (`Salvage.awaitArchived`). So does a plain vouch that brings back a shard with an emptied member. One that follows a loss on a damaged disk, which kept part of its log, cannot be told from
  any other, so the first command says to flush. A put-back runs no command, and its steps in the manual now end with `archive flush`, which waits for the same volume.
- **Still open.** A loss of the cluster before that command or that flush has succeeded. The restore then has what was given up, and lacks nothing that was flushed. The archive is byte for byte that of a cluster which
  was lost before the recovery, so no restore can tell, and only a shard that served nothing until the store had its mark would avoid it. `AbandonedArchiveTest` has the expected failure.
  - For a put-back that cannot be done. With the store down, the nodes have the disks and hear the messages that they would after a power cut at the time of the copies, and then they must serve.
  - For an accepted loss it could be, and was not tried. Every later leader would have to know of the vouch, and a cluster whose store has failed could not be recovered: `archive set` needs the directory that would be waiting.
- **Test.** `ForkTest`, `ArchivedLossTest`, and `RestoreTest.anOrderThatTheOldClusterTookAfterARestoreIsASecondHistory`.
- **Cost.** A restore after such a recovery needs `--history`. A full check reads every certificate. `--quick` lists them all, and reads them only if their count is not that of
  one chain. Each older era's directory is replayed. Each new leader lists once, and cuts one small volume while an abandoned branch is longer than its own.
  With an archive, `--accept-loss` takes a flush longer, or 10 s if shards stay down, and exits with 1 while the store is down.
