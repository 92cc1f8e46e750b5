# E4: a stream's page had events past its own head

- **Found by.** A model tester, whose part was blocks and packed entries.
- **How it showed.** About one page in 10,000 at the end of a stream that batches wrote to. A reader that went on from `head` + 1 got events twice.
- **Cause.** The index gives a head for each section of an entry as it takes that in, and reads take no lock. The page then ran on through the entry's later sections.
- **Fix.** A page ends at the head that it read. Each section is an append of its own, so that head was the stream's. No other user of a head reads past it.
- **Test.** `PackedBatchesTest.aPageEndsAtItsHeadThoughTheEntryGoesOn`, whose store gives such a head on demand.
