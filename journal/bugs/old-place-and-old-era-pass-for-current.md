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
- **What is left, and why no node can mend it.** Whole bundles serve if they are from before `archive set`, or if their old place has no sign (`PutBackTest.wholeBundlesFromBeforeThereWasAnArchiveWait`, an expected failure).

  Take two runs that are the same until the copies are made. In the first, the power then fails and returns. In the second, the archive is set, or moved while the old place cannot be written; the cluster goes on; and the bundles are put back.
  A node's inputs are its bundle, its disk, its peers, the place that its directory names, and its clock. All but the clock have the same bytes in both runs, and a power cut may last any time. So it acts alike in both.
  In the first it must serve, since a shard comes back by itself once every member is up. The difference exists only outside the bundles: in clients, which refuse an older directory, and in the authority's folder, by which the command refuses.

  | Considered | Verdict |
  |---|---|
  | A mark on each machine, outside the bundle | A snapshot of the machine takes it back too. One of the data folder alone is noticed already. |
  | Refuse a move until the old place has the sign | A dead store is the main reason to move. It would take an operator's word, and leave the same case. |
  | Wait for an operator after every total restart | It ends a promise. |

  The proof covers an old place that is down until the move is ended, and a move by an earlier release. A second reader, a model, pointed out two cases that it does not cover, and that are open:
  nodes that are lost in the move's first second, for which `archive set` could wait for the sign; and a move between S3 servers whose nodes restart first, for which a node could keep the old keys.
  `--without-archive` at such a place skips the checks for purges and erasures, as the operator's word that the disks need none.
