# The sink skipped the start of a topic that was made again during an outage

A model tester, whose part was the clients, found both ways. The tasks kept running, with default settings.

## Records that were fetched ahead

- **How it showed.** A sink was paused by an outage of Hawser while its topic was made again. It stored old records under the new topic's ids, and left out 16,002 of 27,000 new ones.
- **Cause.** The consumer keeps what it has fetched for a paused partition, and drops that after a seek only if it begins at another offset. These began at 0.
- **Fix.** After a topic's id has changed, the task leaves out the first delivery of each partition, and seeks again (`Prefetched`). It remembers that across a rebalance, as the consumer does its records.
- **Test.** `PartitionsTest`.
- **Cost.** One more fetch for each partition of such a topic.
- **Rejected.** Emptying the consumer's buffer through private fields, which would miss a fetch that is under way.

## An offset without its note

- **How it showed.** After a rebalance in an outage, an offset had lost its topic's id. The topic was made again, and the next task skipped its first records.
- **Cause.** The task left a partition out of a commit until its records had come again. Connect then commits where the partition began, with no note.
- **Fix.** The task commits that offset itself, with the note.
- **Test.** `PartitionsTest.aPartitionWhoseRecordsHaveYetToComeAgainKeepsItsNote`.
