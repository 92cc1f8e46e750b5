# A tenant whose name ended in ` (lost)` could not be deleted, and a purge called all gone

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** `tenant delete 'acme (lost)'` exited with 3 each time. `archive purge` then exited with 0, and the events were still there.
- **Cause.** A purge deletes a lost tenant under its name with that ending, and members took every such ruling for one, which needs an admin's signature. And the purge looked only at the shards' removals.
- **Fix.** A ruling with the name and the id of a tenant in the directory is an ordinary one. A purge fails while a shard lacks a deletion that the directory has, and names both.
- **Tests.** `PurgeRecordsTest.aTenantWhoseNameEndsAsALostOnesIsDeleted`, `aDeletionThatTheShardLacksIsNotGone`.
- **Cost.** A purge that begins within a second or so of a tenant's deletion may exit with 1.
- **Left.** If a lost `acme` is deleted beside a live `acme (lost)`, a feed of all tenants shows a gap under the live one's name.
