# G6: a recovery or a put-back undid an acknowledged erasure

- **Found by.** A model, by reading.
- **How it showed.** The chosen copy was from before the erasure, which the archive had. The stream read again.
- **Cause.** A recovery took nothing of a shard from the archive, but the sign of its last purge.
- **Fix.** Nodes search the heads of each certified branch that ends past the copy (`LaterErasures`). The command hands what a majority finds to the halted founders, which store it. Their replicas answer nobody,
  and no history poll, until the log has each erasure. The leader proposes them, and a member approves what is on its own list (`ErasureKeeper`). No format changes, so it works at level 4.
- **Rejected.**

  | Option | Why not |
  |---|---|
  | Refuse, as after a purge | One erasure would turn a shard's recovery into a restore of the cluster. |
  | The command erases again afterwards | The stream reads in between, or for good if the command dies. A hold in the copy would refuse it. |
  | A list in the directory | It needs a level, and the directory is never trimmed. |
  | Erasures of histories that an earlier recovery gave up | An earlier release undid those, and their streams may have been written since. |

- **Tests.** `KeptErasuresTest`, `PutBackOrdersTest.soAreErasures` and `theKeptErasuresOutlastARestart`. The seeds of `--erase --recover` read every erased stream after each recovery.
  Planted as `recovery-forgets-erasures`, `serve-before-the-kept-erasures` and `join-before-the-kept-erasures`.
- **What a model tester broke.** An erasure that followed a put-back of older copies was at an index which newer copies had passed, so a second put-back missed it. The search now begins where any recovery that the copy does not know began
  (`soDoesASecondPutBackOfLongerCopies`). A damaged newest certificate was passed over in silence. The command now refuses, also for a forged one, until it is mended or `--without-archive` is given (`soAreErasures`).
  So it does if the members' keys were retired before the recovery, and the last certificate has later erasures: a thief could have signed it, so they cannot be kept (`oneThatOnlyRetiredKeysHaveCertifiedIsADoubt`).
  The second put-back also brought back a deleted tenant. Deletions and freezes now count in every recovery's history that the copy does not replace (`soIsADeletionBetweenAPutBackOfOlderCopiesAndOneOfNewer`).
  A lost newest base passed for one of a dropped history. It now stops the command, unless its certificates go back past the last purge's base (`lostBasesDoNotPassForADroppedHistorys`).
  The script of the damaged certificate still failed after its first fix: the copies had elected a leader, and passed that index. The newest certificate now counts at any index (`aDamagedNewestCertificateIsADoubtAlsoForALongerCopy`).
- **Cost.** Where the archive has more than the copy, each member reads the newer tables of heads. The shard is down until all is erased again. Beside nodes of an earlier release, such a shard's recovery is refused.
- **Limits.** If the founders restart before the erasures are made, and another member has yet to join, the shard waits for `node vouch` for the founders. That is by reading a simulator's trace, and has no test. One node's word is taken for finding none. [The later cases](g6-erasures-that-no-certificate-shows.md), and [expiries](g6-expired-events-return.md), have their own pages.
- **Open in the simulator.** Five of 103 new seeds of `--erase --recover` fail on progress, and none was traced. In 730008, 730013, 730033 and 730076 a copy from after the purge is refused. In 730035 the members do not rejoin, which may be the stall above.
  `Disasters` goes on where a purge forbids a recovery, as no command does, so some may be its own doing. Its check of erased streams is too loose: it is waived for every shard on `LaterErasures`' own word that keys are retired.
  It should ask the directory, and waive only that shard's later erasures. `recovery-forgets-erasures` has not been run.
