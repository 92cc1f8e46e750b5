# L8: `archive set` took an empty mount point for the archive

- **Found by.** A model tester, whose part was the stores.
- **How it showed.** The mount was lost, and the operator ran `archive set` with the same path. Nodes trimmed into the empty folder, which the mount later hid.
- **Cause.** The command marked the folder as an archive before any check, and looked for a copy only if the path differed.
- **Fix.** It marks a folder only for a cluster's first archive, or in a move of one that has no certificate. Any other place must be an archive already, with a genesis, and
  with a certificate if the cluster has any. It need not have the newest, since a live cluster goes on while it is copied.
- **Test.** `ArchiveProceduresTest.anArchiveIsSetMovedAndRestoredFrom`.
- **Cost.** A copy must include the file `hawser-archive`.
