# J25: a store could swap the keys in a stub

- **Found by.** The model that built the purge.
- **How it showed.** With two keys swapped, a late retry of a purged event got the version of another event of the same append.
- **Cause.** No hash covers a stub's keys, and the certified index gave only the entry.
- **Fix.** From level 5 the index also has each id's place in its entry, if that has several events. A lookup refuses a stub that disagrees.
- **Test.** `ShardPurgeTest.aStubWhoseKeysAreSwappedIsRefused`.
- **Cost.** A byte or two of index for each such event, and one more decoding of the entry for each of its ids that is found in the archive.
- **Still open** for volumes from before level 5, and the test expects that. Nothing certified has the order once their events are purged. It would take editions whose digests a record proves, and readers that fetch the manifest.
  Refusing every lookup in such a stub of several events was tried. It ends the wrong version, but an honest store's retries of those events then fail for ever, where they must be duplicates.
  The first purge at level 5 cannot add the places either: for what `66bfdd3c` purged, the stubs are all there is.
  For the same reason a store can change the usage of purged events from before level 4.
