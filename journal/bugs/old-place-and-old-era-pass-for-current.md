# A place that the archive had left, and a cluster that was replaced, passed for current

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After a move, a put-back or a restore from the old place exited 0 and served a purged stream. After a restore, the old machines booted and served.
- **Cause.** The move's order went only to the new place, and a restart searched only its own era.
- **Fix.** The directory's members give the old place the order, and a hint under `left/`. `StoreGate.requireCurrent` takes such a place for no answer, and likewise one in which a later era has elected a leader.
  An era that never ran stops nothing, since a restore may be given up.
- **Tests.** `OtherPlacesTest`, `LaterErasTest`.
- **Cost.** Two more listings for a node in each second that it searches, and one reading of the directory in the old place.
- **What went wrong, and what is left.** A move between two S3 servers tells the old one nothing, since a node has one set of credentials. `archive set` does not wait for the hint. `--without-archive` there skips the check for purges.
