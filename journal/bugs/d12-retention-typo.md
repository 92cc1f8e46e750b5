# D12: a mistyped age expired a tenant's history

- **Found by.** A model tester, whose part was the known issues.
- **How it showed.** `--max-age 1m` removed all that was older than a minute, unasked.
- **Cause.** `m` was minutes, and nothing asked for `--yes`.
- **Fix.** The unit is refused. `ExpiryPreview` reads the first kept events of each shard. If one is already too old, or it cannot tell, the command needs `--yes`.
- **What failed.** At first any shorter retention that covered the prefix spared the check. A second model tester paused that one with a hold.
- **Tests.** `RuleCommandsTest.aRetentionThatWouldRemoveEventsAtOnceMustBeConfirmed`, `soMustOneInsideARetentionThatAHoldPauses` and `badInputIsRefused`.
- **Cost.** Scripts that shorten a retention need `--yes`.
