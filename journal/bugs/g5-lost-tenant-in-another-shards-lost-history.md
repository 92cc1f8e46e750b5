# G5: a lost tenant's events outlived its deletion

- **Found by.** A model tester of the known issues.
- **How it showed.** A put-back lost a tenant. It was created again on another shard, deleted, purged and listed as gone. Its first events were still in the store. So they were if only the directory had been recovered, and they lay in the live history.
- **Cause.** A purge visited only shards with a removal, and no removal could name the lost tenant's id.
- **Fix.** It also visits each shard that has been recovered or restored since it last looked. If a lost history there may have events of a tenant that the directory does not know, nothing is called gone until that is dropped. Any hold forbids that, since such a tenant's name is unknown.
  In a live history, it looks for such ids in the heads. If a tenant of that name exists again, and one of its shards has a removal, nothing is called gone until `--drop-lost-history` has had the shard delete the old id. Members approve that for an admin's key, if their directory lacks the id and no hold stands.
- **Tests.** `GoneTest.aLostTenantsEventsInAnotherShardsLostHistoryAreNotPassedOver`, `GivenUpEventsTest.aLostTenantsEventsArePurgedOnlyOnRequestAndNothingIsGoneBefore`.
- **What is left.** A lost tenant is not found if it has events only in volumes from before level 4, and is not deleted if it was created again under another name.
- **Cost.** Each purge reads the tenants' rows of every shard. After a restore the first purge lists every shard. A lost history that is kept costs each purge a listing and a volume. Events that a node has set aside for any such shard stop the purge.
