# `status` said "no lag" of what a restore would have lost

- **Found by.** A model, which followed up a lead: that a new leader reports no lag until it has looked. That had been mended (`aNewLeaderReportsNoLagUntilItKnowsIt`), and 15 calls around
  three kills on real nodes all had the lag. `archive flush` never uses the report. Three cases beside it were real.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With the store lost, an order was not archived, and five calls of five on real nodes said "no lag". A restore would have undone a revocation. | The lag left the directory out. | If only the directory lags, the lag is unknown. | `ArchiveStatusTest.anOrderThatIsNotArchivedIsNotSaidToBeNoLag` |
| In the simulator, an acknowledged event had no lag for up to a second. On three busy cores the command started too slowly to show that. | A leader reported its last look at its log. | Entries since then count, at a nominal size and the age of that look. | `FailingStoreTest.anEventLagsAsSoonAsItIsAcknowledged` |
| By reading, a deposed leader's figures stood in while its successor had none. | Any recovered replica spoke for its shard. | Only the leader of the newest term does. | `ArchiveSummaryTest` |

- **Rejected.** Looking for each report: `status` must answer beside a stuck disk. Marking events as they commit, which is on the path of appends.
- **Cost.** The lag is null for about a second after an order. Two control entries in a row, as in a move, show as a lag of a second.
