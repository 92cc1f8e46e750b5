# After a purge, a retry of a batch's expired event got 503 for ever

- **Found by.** A model tester, whose part was the core.
- **How it showed.** One batch had two appends to one stream. They expired and were purged. A retry or a lookup by id then got 503, and the node called a sound archive damaged.
- **Cause.** [The check of a stub's keys](j25-swapped-keys-in-a-stub.md) wanted the id at its place in every section of that stream, and an entry can have several.
- **Fix.** The index has the event's place in its entry, not in its section. So keys that are swapped between two appends are refused too.
- **Tests.** `ShardPurgeTest.eachExpiredIdOfABatchWithSeveralAppendsToOneStreamIsFound`, `aStubWhoseKeysAreSwappedIsRefused`.
- **Cost.** A byte or two of index for each event of a batch.
