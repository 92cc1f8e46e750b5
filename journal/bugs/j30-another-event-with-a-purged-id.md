# J30: another event with a purged id is called a duplicate

- **Found by.** A model's reading of the journal.
- **How it shows.** An event expires and is purged. An append with its id and other content is answered as a duplicate, and is not written.
- **Cause.** A purge leaves a keyed hash of the id, the size of the append, and a digest whose salt is destroyed.
- **What is fixed.** An event whose data is larger than that whole append was gets `id_conflict`. A smaller one proves nothing, since the size had metadata and white space in it,
  which a true retry may change. Another order of ids was refused already.
- **Why the rest cannot be.** Two promises meet here: a retry is still a duplicate after a purge, and a purge leaves nothing by which a guess at the content can be tested.
  A cluster that says "duplicate" for the old content and "conflict" for any other is that very test. So one of the three must go. Refusing every purged id would keep all answers true,
  and break the first promise.
- **Test.** `RemovedAnswersTest.everyCallSaysWhatIsMissing`, with the smaller event as an expected failure.
