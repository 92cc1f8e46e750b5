# An old `snapshot` silently shortened a trimmed log

- **Found by.** A model tester, whose part was the core, by reading.
- **How it showed.** In a test of the store, an old manifest and its index files were put back beside a log that had been trimmed and compacted since. A shard lost its last seven entries, and its replica did not know.
- **Cause.** The kept entries no longer linked to the manifest's. A replay of the whole log goes round again for such entries, and one from a manifest did not.
- **Fix.** That start replays the whole log.
- **Test.** `TrimTest.anOldManifestAloneLosesNothingThatFollowsALaterTrim`.
- **What went wrong.** A first test showed nothing. An idle shard must keep the manifest's segments alive, or the manifest is refused anyway.
