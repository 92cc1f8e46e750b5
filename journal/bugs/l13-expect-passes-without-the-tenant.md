# L13: `--expect` passed, and the proven event was lost

- **Found by.** A model tester, whose part was the archive and restore.
- **How it showed.** The archive hid the directory's newest objects. The shard had the entry, but the restored cluster had no such tenant, and one made again had another id.
- **Cause.** `Survey` compared only shards' positions.
- **Fix.** The archived directory must have the proof's tenant, with its id.
- **Test.** `ArchiveVerdictsTest.aProvenTenantRetiredKeysAndHalfARotationAreEachJudged`.
- **Cost.** None.
