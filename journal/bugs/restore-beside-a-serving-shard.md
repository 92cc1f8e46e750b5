# A restore went ahead beside a shard that still served

- **Found by.** A model, by reading.
- **How it showed.** Most of the directory's members were down, and a shard's were up. The restore exited 0 with no word of them, and that shard could go on acknowledging.
- **Cause.** `ReplacedCluster` looked only for the directory's members.
- **Fix.** It looks for every archived node. A majority of any shard refuses the restore, and other nodes are named.
- **Test.** `OtherPlacesTest.aRestoreIsRefusedWhileAShardServesWithoutItsDirectory`.
- **Cost.** A connection to each old address, twice.
