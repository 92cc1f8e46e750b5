# G4, J26: the store had erased events that were listed as gone

- **Found by.** Model testers of erasure, of the known issues, and of S3 servers.
- **Cause.** `gone` was put together from words that were given at different times, and nothing fenced a writer.
- **Fix.** [Committed records, and one sequence](../purge-records.md).

| How it showed | What ends it | Test | Planted as |
|---|---|---|---|
| A paused leader finished its upload. | Every node ends its uploads before the listing. | `PurgeRecordsTest.aDeposedLeadersUploadIsAwaited` | `purge-awaits-no-upload` |
| An overtaken purge wrote its edition. | Claims | `oneThatIsPausedAtItsUploadBringsNothingBack` | `purge-fills-no-claim` |
| A move's second copy undid a purge. | `archive set --done` | `nothingIsGoneUntilAMoveHasEndedNorAfterTheWayBack` | `gone-during-a-move` |
| An earlier edition was put back from a backup. | The manifest | `LastLookTest.anEarlierEditionInPlaceOfALostOneIsPurgedAgain` | |
| A folder's half-written file had been copied to S3. | Every store knows such names, and any unknown object is named. | `aHalfWrittenUploadGoesFromAnyStore`, `whatItDoesNotKnowIsNamedAndStays` | |
| The listing of versions was short. | Two listings, and a fetch of each deleted name | `aListingThatLacksAnObjectIsNotBelieved` | |

- **Cost.** A purge cuts four volumes of each shard in place of two, and lists its objects six times in place of three. Each rewritten object costs a claim and a quorum read. None of this was timed.
  The first purge at level 5 reads every object that any removal may cover. A move needs one more command. Below level 5 the command deletes, and exits with 1.
- **What is left.** [The limits](../purge-records.md#limits), and [objects that come back](g4-an-object-comes-back-after-gone.md).
