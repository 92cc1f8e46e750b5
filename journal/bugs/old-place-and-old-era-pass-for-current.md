# A place that the archive had left, and a cluster that was replaced, passed for current

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After a move, a put-back or a restore from the old place exited 0 and served a purged stream. After a restore, the old machines booted and served.
- **Cause.** The move's order went only to the new place, and a restart searched only its own era.
- **Fix.** The directory's members give the old place the order, and a hint under `left/`. `StoreGate.requireCurrent` takes such a place for no answer, and likewise one in which a later era has elected a leader.
  An era that never ran stops nothing, since a restore may be given up.
- **Tests.** `OtherPlacesTest`, `LaterErasTest`.
- **Cost.** Two more listings for a node in each second that it searches, and one reading of the directory in the old place.
- **What went wrong.** A move between two S3 servers told the old one nothing, and an old place that was down got five tries. The nodes now use the keys that they last showed it, and try until they restart.
  A model tester found that an old place which was made a copy of the new one was still refused, since the hint travelled there and back. The new place now gets a mark under `arrived/`, which withdraws it.
  Another found that these hints, named by place and version, missed a second move, and a move that was repeated after a put-back. They now name the order (`PutBackOrdersTest.aCopyOfAPlaceThatWasLeftInItsTurnIsRefusedToo`).
  The tests are `OtherPlacesTest.anS3ServerThatWasLeftIsStillToldWithItsOwnKeys` and `PutBackOrdersTest.anOldPlaceIsToldOnceItIsBackAndPassesOnceItIsACopy`. [A survivor](survivor-leads-a-replaced-cluster.md) has a file of its own.
  Nodes that restarted before the old place was back never told it. They now go on until `archive set --done` (`PutBackOrdersTest.anOldPlaceIsToldThoughTheNodesHaveRestartedMeanwhile`).

  A second reader, a model, found two cases that the proof below did not cover.

  | Case | Now | Test |
  |---|---|---|
  | All nodes were lost in the move's first second. | A node tries the old place before it writes a certificate or the directory to the new one (`Farewell`), and `archive set` waits for the sign. | `PutBackTest.wholeBundlesFromBeforeAMoveWaitThoughAllNodesWereLostInItsFirstSecond`, planted as `new-place-before-the-sign` |
  | The nodes restarted during a move between S3 servers. | The bundle keeps the old server's keys until the move has ended. | `OtherPlacesTest.anS3ServerThatWasLeftIsStillToldWithItsOwnKeys` |

  Beside them, `--done` ended the tries for an old place that was still down, and so did a move of an archive with no events yet. The move now stays open until the sign is there, or an operator says `--old-place-gone`.
  An old store that hangs holds up a node's archiving for 30 s after the move, and after each restart during it. At first a trial took twice that, since the archiver queued behind the command's own try.
- **What is left, and why no node can mend it.** Whole bundles serve if they are from before `archive set` (`PutBackTest.wholeBundlesFromBeforeThereWasAnArchiveWait`), or if their old place could not be written
  from the move until the nodes were lost (`PutBackTest.andThoughTheOldPlaceWasDownUntilTheyWereLost`). Both are expected failures. In the second, `archive set` has warned.

  Take two runs that are the same until the copies are made. In the first, the power then fails and returns. In the second, the archive is set, or moved while the old place cannot be written; the cluster goes on; and the bundles are put back.
  A node's inputs are its bundle, its disk, its peers, the place that its directory names, and its clock. All but the clock have the same bytes in both runs, and a power cut may last any time. So it acts alike in both.
  In the first it must serve, since a shard comes back by itself once every member is up. The difference exists only outside the bundles: in clients, which refuse an older directory, and in the authority's folder, by which the command refuses.

  | Considered | Verdict |
  |---|---|
  | A mark on each machine, outside the bundle | A snapshot of the machine takes it back too. One of the data folder alone is noticed already. |
  | Refuse a move until the old place has the sign | A dead store is the main reason to move. It would take an operator's word, and leave the same case. |
  | Wait for an operator after every total restart | It ends a promise. |

  The proof also covers a move by an earlier release, and a wrong `--old-place-gone`. It does not cover an old place that is down at the move and returns after every node has stopped trying:
  by a second move (`PutBackTest.andThoughItWasDownUntilASecondMove`, an expected failure), or below level 5 by a restart. The directory holds one old place, and only from level 5, so that would need a new record. `archive set` has warned in both.
- **Beside it.** `--without-archive` at a place that the archive had left skipped even the purges, erasures and holds from before the move. Those are now heeded (`PutBackOrdersTest.aCopyOfAPlaceThatWasLeftInItsTurnIsRefusedToo`).
