# More work that no turn bounded

**Found by** the model tester of the core, in `a965e130`. The mechanism is [N2's](n2-retries-hold-up-neighbours.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `usage` after erasures held a neighbour's feed for 17 s. | `RemovedUsage` bounded its steps, and each read a whole entry. | It ends with its turn. | The tester's script |
| By reading: each `usage` after a trim read up to 2 GB. | A span of the index that a range cuts was read whole, at every call. | `SpanCounts` remembers how far it has come, and the call takes as many turns as it needs. | `TurnsTest.usageReadsEachEntryOfAnEdgeOnceAndInSeveralTurns`, which failed before |
| By reading: one tenant's waiting reads slowed every commit of its shard. | Each commit walked all waits. | `CommitWaits` keeps them by index. | `CommitWaitsTest` |

**Cost.** After removals, the stored part of `usage` is counted 16 MiB a call. A count that outlasts eight failure timeouts is refused, and the next goes on.
