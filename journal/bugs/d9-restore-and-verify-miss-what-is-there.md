# D9: a restore or a verify passed without an era, a cluster or a volume

- **Found by.** A model tester, whose part was backups.
- **How it showed.** With one era's genesis lost, a restore dropped that era. With the files of the era before, it ran beside the live cluster. `--since` took a report from the old place as proof of an incomplete copy.
- **Cause.** Eras were listed only by `genesis/`. A refused certificate counted as no cluster. A report named no place.
- **Fix.** An era also counts if its directory proves it. The restore also counts the members that show a certificate under the archived roots, in later eras too, and looks again after reading the archive.
  A report names its place, and spares no volume elsewhere. `--quick` no longer prints the line that lets an old place go. A drill knows the real folder behind a link.
- **Tests.** `LaterErasTest`, `OtherPlacesTest`.
- **Cost.** A report of an earlier release spares no volume, so the first check after an upgrade reads all.
- **What went wrong, and what is left.** Members that are paused still count as gone. [Missing certificates](lost-object-hides-later-ones.md) have a file of their own.
