# G5: a lost tenant's events stayed in another shard's lost history

- **Found by.** A model tester of the known issues.
- **How it showed.** A put-back lost a tenant. It was created again on another shard, deleted, purged and listed as gone. Its first events were still in the store.
- **Cause.** A purge visited only shards with a removal.
- **Fix.** It also visits each shard that has been recovered or restored since it last looked. If a lost history there may have events of a tenant that the directory does not know, nothing is called gone until that is dropped. Any hold forbids that, since such a tenant's name is unknown.
- **Test.** `GoneTest.aLostTenantsEventsInAnotherShardsLostHistoryAreNotPassedOver`.
- **Cost.** After a restore the first purge lists every shard. A lost history that is kept costs each purge a listing and a volume. Events that a node has set aside for any such shard stop the purge.
