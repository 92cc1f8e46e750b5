# J70: a shard that was full of rules refused a hold

- **Found by.** A model's reading of the manual's caveats.
- **How it showed.** Setting and clearing one retention used up a shard's room for rules, a little each time. After that, `hold add` was refused for every tenant of the shard.
- **Cause.** A cleared retention keeps its room, rightly: its last expiry stands, since that covers the missing events. But setting it again was charged anew, and holds shared the one bound.
- **Fix.** From level 5 the directory remembers what was cleared, and holds have 256 KiB beyond the bound.
- **Test.** `TenantRulesTest.aFullShardStillTakesHoldsAndTheRetentionsThatItOnceHad`.
- **Left.** About 20,000 different prefixes and deleted tenants still fill a shard. The row's other half, a leader's wrong clock, is fixed by [the stopwatch](g10-events-outlive-their-retention.md).
