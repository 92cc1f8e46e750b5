# E3: a lost tenant's cursor went on in the next tenant of that name

- **Found by.** A model tester, whose part was faults over time.
- **How it showed.** A recovery of the directory gave up a tenant, whose shard kept every entry. The tenant was made again, and the old cursor got a second version 1.
- **Cause.** A cursor names its tenant and not that tenant's id, and the shard still held the entry that it had passed.
- **Fix.** From level 5 the fingerprints in a tenant's feed are mixed with 32 bits of a hash of its id (`TenantSalt`), so no other tenant holds them. No cursor's format changes.
  For a tenant that is younger than a recovery the histories' names are mixed too, so a foreign cursor is told to start again, and never to go on from a cut.
- **Test.** `GivenUpEventsTest.theCursorOfALostTenantIsLostInTheNextOfItsName`.
- **Cost.** One hash for each page.
- **Limits.** A place that was last read below level 5 has no salt, and is taken. If the new tenant has another number of shards, the refusal is `bad_token`.
- **Open: a feed of all tenants** (`GivenUpEventsTest.soIsOneOfAllTenants`). Its reader has seen the lost events too. To tell it, a replica must know the first index in its log that is of a lost tenant,
  for each recovery of the directory, and the cursor's history must name the directory's as well. `LostTenants` finds those indexes but keeps none, and a replica that is copied from a base never
  sees them. So the shard's leader should commit the index as a ruling. Refusing every such cursor after any recovery of the directory would be false for nearly all.
