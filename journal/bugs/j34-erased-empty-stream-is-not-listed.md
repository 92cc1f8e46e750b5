# J34: an erased stream that had no events was in no list

- **Found by.** A model reader of the known issues.
- **How it showed.** A mistyped `stream erase` closed that name for good, and neither `erasure list` nor `stream list` showed it.
- **Cause.** Both go through the names in the index, and only a stream's first event added its name.
- **Fix.** An erasure adds the name too: in a node's index at any level, and in the archive from level 5, in bases of format 3. The first sweep at level 5 adds the names that level 4 left out (`EarlierRows`).
- **Rejected.** A new kind of removal. Released verifiers would refuse exports that have it.
- **Tests.** `RemovedAnswersTest.anErasedStreamThatHadNoEventsIsListed`, `EarlierRowsTest.anErasedStreamThatHadNoEventsGetsItsName`.
- **Left.** Such an erasure that `66bfdd3c` indexed or archived is unlisted until the first purge at level 5.
