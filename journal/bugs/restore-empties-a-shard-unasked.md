# A restore emptied a shard unasked

**Found by** model testers, by reading. Both were real.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The store had lost a shard's certificates and bases, but not its volumes. The shard was restored as empty, with no word. | Only bases were taken as a sign of lost certificates. | A volume with events is one too. | `PutBackTest.aRestoreNoticesVolumesWhoseCertificatesAreAllMissing` |
| `--era 0 --cut-at-damage`, after a purge in era 1, needed no `--give-up-shard`. | Era 0's keys cannot prove that purge. | Beside a later era, its mark is enough to refuse. | `LaterErasTest.itsPurgeCountsForACutOfTheEraBefore` |

**Cost.** One more listing for a shard with no certificate. A false mark or volume makes the command ask for an option.
