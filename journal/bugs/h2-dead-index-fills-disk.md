# H2: index files of trimmed entries filled the disk

**Found by** a model tester of disks and stress (`disks/dead-index-fills-disk`).

**Showed as** `disk_full` for good, with no lag in the archive: 134 of 170 MiB were index files of trimmed entries.

**Cause.** A purge began only with room for twice its input, however much of that was dead. Also, the index goes by the trims of the last snapshot, and a full disk takes no appends that would bring another.

**Fix.** A purge first counts its live rows, in short steps (`LiveCount`), and needs room only for those. A trim on a full disk brings a snapshot.

**Rejected.** An estimate from the samples: the new file would still have had buckets and parity for every dead row.

**Test.** `TrimTest.deadIndexFilesAreDeletedOnAFullDisk`.

**Cost.** A purge reads its input twice, in the background.
