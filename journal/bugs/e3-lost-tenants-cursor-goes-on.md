# E3: a lost tenant's cursor went on in the next tenant of that name

- **Found by.** A model tester, whose part was faults over time.
- **How it showed.** A recovery of the directory gave up a tenant, whose shard kept every entry. The tenant was made again, and the old cursor got a second version 1.
- **Cause.** A cursor names its tenant and not that tenant's id, and the shard still held the entry that it had passed.
- **Fix.** From level 5 the fingerprints in a tenant's feed are mixed with 32 bits of a hash of its id (`TenantSalt`), so no other tenant holds them. No cursor's format changes.
  For a tenant that is younger than a recovery the histories' names are mixed too, so a foreign cursor is told to start again, and never to go on from a cut.
- **Test.** `GivenUpEventsTest.theCursorOfALostTenantIsLostInTheNextOfItsName`.
- **Cost.** One hash for each page.
- **Limits.** A place that was last read below level 5 has no salt, and is taken. If the new tenant has another number of shards, the refusal is `bad_token`.

## A feed of all tenants

Its reader was not told that it had passed the lost events. By reading, the feed also went on serving them until a namesake was created, and then hid them.

- **Fix.** From level 5, that feed's histories are salted with the directory's. For a cursor of an earlier one, the replica seeks its first entry of no known tenant (`GivenUpEntries`): in the index, and in the archive by its
  tenants' rows. If the cursor has passed one, it is lost, with its cut just before that. Pages leave such entries out. Either is done only once the copy of the directory is shown to be current, since a new tenant looks the same.
- **Rejected.** A ruling with the index, which needs a format, and a leader that has searched. Refusing every such cursor, which would be false for nearly all.
- **Tests.** `GivenUpEventsTest.soIsOneOfAllTenants`, which was the expected failure, and `aFeedOfAllTenantsGoesOnFromBeforeTheLostOneAndLeavesItOut`.
- **Cost.** A node that lacks some of the directory's deltas, as just after its start, says `behind` to that feed. After a recovery of the directory, a replica looks once at each slot of its log, and at all of its volumes from before level 4.
- **Limits.** A shard that has had a lost tenant refuses such cursors once more at each later recovery of the directory. A cursor that names no history, as from a Java client before level 4, is not told.
