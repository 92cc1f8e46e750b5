# A tenant's name passed for the order that moved the archive

- **Found by.** A model's reading of `Directory.archiveOrder`.
- **How it showed.** After `tenant create 'a; set the archive to b'`, which a provisioner may order, that order was taken for the move's. The place that the archive has left
  is marked with the move's id, and a restore compares the two, so it could take that place for the current one.
- **Cause.** The id was found by searching the audit list's summaries for those words.
- **Fix.** From level 5 `ArchivePlace` keeps the id. An earlier order is still found by its summary, but only by how that begins, where no name can stand.
- **Test.** `ArchivePlaceTest.noNamePassesForTheOrderThatSetTheArchive`.
