# L8: `archive verify` passed on a place that lacked trimmed volumes

- **Found by.** A model tester, whose part was the archive and restore.
- **How it showed.** In a move of the archive, before the second copy, it verified 1 event of 71. That is the manual's signal to delete the old place.
- **Cause.** It asked the cluster only where the archive is. The new place was sound as far as it went.
- **Fix.** If the profile's cluster uses the place, `ClusterComparison` requires each shard's newest certificate and the directory's position there. It waits up to 10 s for
  what was just committed. The last line says whether it compared.
- **Test.** `ArchiveVerdictsTest.aPlaceThatLacksWhatTheClusterHasTrimmedDoesNotVerify`.
- **Cost.** Without a URL it fails while a shard has no leader. With one and no `--trust`, it first tries the cluster.
