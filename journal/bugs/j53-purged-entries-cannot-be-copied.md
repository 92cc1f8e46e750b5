# J53: a member cannot be sent purged entries (open)

- **Found by.** The model that built the purge.
- **How it shows.** A member misses a purge. Before it has caught up, another is removed by force. The shard needs the first, and stays down.
- **Cause.** The removed node signed the base, so nothing proves it, and no majority can seal a checkpoint. The leader would then copy the entries out of the archive, but a log takes no stub.
- **Why the base cannot be taken.** Its only signer in force is the leader, and one member may lie. The hash chain would prove the base's end, but not its index or its heads.
  The member cannot make those again, since they have the purged ids' keys and the hashes of pages that are gone. A forged head could hide a stream, or undo an erasure.
- **It also stops a recovery,** whose emptied founders are such members, if the chosen copy has no certificate from after the last rotation or move. A leader makes one in seconds, but the copy may be older. Only a restore is then left.
  `StalledRecoveriesTest.theyCannotIfTheCopyHasNoCertificateFromAfterTheRotation` is expected to fail, and so do about 1 in 300 seeds of `--erase --recover`, with "is not recovered".
  The recovery's record signs the copy's end, so the chain could prove a certificate that the copy holds. But a founder would have to take the base before it has that chain, and nothing yet ties the two afterwards.
  With a later certificate the recovery waited some minutes for that to be read back (`--erase --recover`, seeds 910097 and 910115 on `14ae50f7`). A leader that needs the member now reads it back at once, and offers that base:
  `StalledRecoveriesTest.emptiedFoundersStartFromANewerBaseAfterAPurgeAndARotation`, planted as `offer-only-the-settled-base`.
- **What a fix would take.** Logs that hold stubs, in the wire's entries, the store and its index. Or a purge that waits for every member, which would let one dead node keep all bytes in the store. Neither was built.
- **Test.** `PurgeRecordsTest.aMemberThatMissedThePurgeCatchesUpThoughNoBaseCanBeProved`, expected to fail.
