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
- **What is left.** `archive set` does not wait for the hint, and whole bundles start at an old place that has none. `--without-archive` there skips the check for purges.
