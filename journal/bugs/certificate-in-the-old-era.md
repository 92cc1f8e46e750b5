# A restored node put a certificate in the old era

- **Found by.** The simulator, with `--archive` and seed 840010014. It was not tried on real processes.
- **How it showed.** A later restore was refused: "the archive has two histories".
- **Cause.** A flipped bit cut a node's copy of the directory short, to before the restore. In the moment before peers mended that, the node began a trim, and filed its shard's certificate under the era that its copy named.
  Such a copy may also name a store that the archive has left.
- **Fix.** A node publishes and trims nothing until its copy has reached its pin (`Publisher.isReady`).
- **Wrong guess.** Two scripts passed without the fix. Their damage was so recent that the node counted as empty, and had nothing to trim.
- **Test.** `AbandonedArchiveTest.aRestoredNodeWithADamagedDirectoryWritesNothingToTheOldEra`; planted as `publish-by-a-short-copy`.
- **Cost.** None.
