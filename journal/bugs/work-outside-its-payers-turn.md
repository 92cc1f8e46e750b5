# More work that no turn bounded

**Found by** the model tester of the core, in `a965e130`. The mechanism is [N2's](n2-retries-hold-up-neighbours.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `usage` after erasures held a neighbour's feed for 17 s. | `RemovedUsage` bounded its steps, and each read a whole entry. | It ends with its turn. | The tester's script |
| By reading: each `usage` after a trim read up to 2 GB. | A span of the index that a range cuts was read whole, at every call. | `SpanCounts` remembers how far it has come, and the call takes as many turns as it needs. | `TurnsTest.usageReadsEachEntryOfAnEdgeOnceAndInSeveralTurns`, which failed before |
| By reading: one tenant's waiting reads slowed every commit of its shard. | Each commit walked all waits. | `CommitWaits` keeps them by index. | `CommitWaitsTest` |
| A list of 1,000 lagging positions got no answer, and was read on after its caller had left. | `Positions.list` counted every lag, 20 GB in all. | A page ends after 3 s, with `next`. | `PositionListTest`, which failed before |
| 170 followers of prefixes gave a neighbour's append 165 ms. | The loop made and hashed each prefix of each committed stream's name, for every length that anyone waited on. | One running hash finds those that someone waits for. | `WaitersTest.prefixesOfManyLengthsThatDoNotMatchCostLittle`, which failed before |
| By reading: erasures paid no quota. | They do not pass through `Appends`. | They have a quota of their own. | `TurnsTest.erasuresHaveAQuotaOfTheirOwn`, which failed before |
| By reading: one tenant's lagging positions delayed its neighbours' gauges. | The survey read up to 50 GB for one tenant, with no pause. | It pauses between positions, and leaves a tenant after 64 MiB. The next goes on from there. | `TurnsTest.aSurveyOfLags...`, which failed before |

**Left, by reading.** Up to 90 of a tenant's receipts each read an entry twice, outside its turns. Gaps that are held for an HTTPS reader are charged to no pool.

**Cost.** The gauge of a tenant whose positions need more than 64 MiB can be too low for some surveys. A tenant with a quota may erase one stream a second for each KiB of it. After removals, the stored part of `usage` is counted 16 MiB a call. A count that outlasts eight failure timeouts is refused, and the next goes on.
