# G3: erased ids stayed in the `filters` file

- **Found by.** A model tester, whose part was erasure.
- **How it showed.** A cold stream was read, erased and purged. It was listed as gone, and its event's id was in every node's `filters`.
- **Cause.** That cache also holds leaves of heads, and nothing cleared it.
- **Fix.** Each wipe deletes it before it raises the node's word, and so does the purge's last step, after the reads that were under way. `DataFile` lists every kind of file with what clears it. The simulator and `GoneTest` fail on any other.
- **Tests.** `ColdStreamsTest.anErasedOnesIdLeavesTheCacheOfHeads`; planted as `wipe-spares-the-shelf`.
- **Cost.** After a purge each node fetches its filters and cold heads again.
