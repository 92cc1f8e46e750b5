# H7: two disk errors were mishandled at a start

**Found by** a model tester of disks and stress (`disks/unreadable-manifest`, `disks/failed-sync-at-start`).

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A bad sector in `snapshot` stopped every start. | `Manifest.load` took a bad checksum for no snapshot, but let a read error out. | Both count as none. The other files that a start reads did so already. | `DamageTest.anUnreadableSnapshotCountsAsNone` |
| A failed sync at a start exited with 1, so the unit tried again. | Only `FileDisk` named a failed sync as one, and `NodeFiles.secure` syncs first. | `Syncs.sync` names it, for every caller. | `SyncsTest` |

**Cost.** A command whose own file fails to sync now exits with 4, as the manual says, and not with 1.
