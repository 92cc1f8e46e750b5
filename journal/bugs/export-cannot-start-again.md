# An interrupted export could not start again

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** After a rotation of keys, or a full disk inside the head, the same command exited 1 for ever, also with another `--challenge`, until `FILE.partial` was deleted.
- **Cause.** `ExportCommand.resume` verified the head before it looked at the challenge, and took any failure for a reason to stop.
- **Fix.** What no longer verifies is begun again. It still refuses a file that is not an export, or is another tenant's.
- **Test.** `ArchiveVerdictsTest.aProvenTenantRetiredKeysAndHalfARotationAreEachJudged`.
- **Cost.** None.
- **A variant.** Another model tester resumed with a tenant's own profile, which no rotation rewrites, and got a file that the current root refuses. The partial file is now also judged by the
  key floors in the routes that the client has just had proved. The test is `UnevenWorkTest.anExportStartsAgainAfterARotationThatItsProfileHasNotHeardOf`. A put-back is [another](export-lock-and-put-back.md).
- **Another.** A third found the same after a cluster had grown from one node, since the routes gave only their key floors. They now also give the sizes of the directory and the shards. The test is
  `anExportStartsAgainAfterGrowthThatItsProfileHasNotHeardOf`.
