# A put-back forgot a new tenant's removal, and the purge exited with 0

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** A tenant was made after the copies, and then deleted, or its stream erased. After the put-back `archive purge` found nothing to purge, and the bytes stayed in the lost history. The name could be used again.
- **Cause.** A purge looked at lost histories only if a live one had a removal. A put-back kept only the deletions of tenants that the copies had.
- **Fix.** A purge also reads the bases of each recovered or restored shard, and asks for `--drop-lost-history` if one has a removal. It does so again after the archive has moved, since the first copy may be from before the drop.
  A put-back makes such a tenant again, and deletes it.
- **Tests.** `PurgeRecordsTest.aRemovalThatOnlyALostHistoryHasIsPurgedToo` and `alsoIfAMovesFirstCopyHasTakenItAlong`; `PutBackOrdersTest`. Planted as `purge-misses-a-lost-removal`.
- **Cost.** Each purge reads all bases of such a shard, until one has finished there.
