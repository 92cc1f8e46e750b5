# A purge overlooked a lost tenant whose events were all from before level 4

- **Found by.** A model's reading. It was not shown on real nodes.
- **How it would show.** A recovery loses a tenant, which is created again and later deleted. The purge says `gone`, and the first tenant's events stay.
- **Cause.** The purge found a shard's tenants by their rows in the heads, and volumes in log order add none.
- **Fix.** It also goes through the streams' names, a tenant at a time.
- **Test.** `ArchivedTenantsTest`.
- **Not a bug.** A lost tenant that is created again under another name is another tenant. No order covers the first one's events, so they stay.
