# The seeds that failed

A model traced each on `42b89688`.

| Seeds | Cause | Now |
|---|---|---|
| `--thief --archive` 730327 | [A misled member behind a trim](misled-member-behind-a-trim.md) | Fixed |
| 730397, 840044; `--thief` 730032 | A founder was removed before the shard had begun. That needs `--accept-loss`, [a recorded cost](d3-vouch-for-empty-disks.md), and the seed's operator did not know the step. | It follows `status`, and the shard must then serve. `Survey` no longer hears removed nodes, as the command does not. |
| `--erase --recover` 730035, 840045, 840071, 840076 | A founder restarted before the kept erasures were made, while another member had yet to join. The seed passed over the command's failure. | It follows `status`, and runs the command again. **That is still needed** (`StalledRecoveriesTest`): a member that joined by itself would not know of the erasures, and telling it takes a new message. |
| `--erase --recover` 730008, 730013, 730033, 730076 | The seed had earlier gone on from a copy from before a purge, as `--without-archive` can while the store is down. That history still lacks the purge, and may never archive again, so the refusal and its advice to restore are right. The seed took a later purge with nothing to do for the last one. | It judges a refusal by the purge's own record. `StalledRecoveriesTest` |
| `--recover` 840093 | The seed took a member that had slept through a recovery for sound, and gave a second one an old disk. That is a put-back with no command. | A member is sound only in the shard's history. |
| `--erase` 840007, 840060 | The seed's own check could not read an upload that the store had spoilt. The purge takes such a volume for one that may be of a lost history, and waits for holds to end. | The check allows that refusal. |
| `--erase` 841066 | The check searched a node that had been removed half-way through a purge. No purge reaches those. | It searches members only. |
| `--erase --recover` 731081 | [A second recovery forgot what the first was to erase again](g6-recovery-undoes-an-erasure.md). | A leak, mended there |
| `--erase --recover` 930153, 930247 on `63fdb99e` | [Emptied founders cannot be sent purged entries](j53-purged-entries-cannot-be-copied.md). | **Open**, and such seeds still fail |
| `--erase --recover` 930023 on `63fdb99e` | Founders of a history that lacks a purge restarted, and waited for a base that the purge had dropped. | The seed vouches `--without-archive` there, as it recovered. |
| `--erase --recover` 850428, 850453 on `9598ec33` | Emptied founders and purged entries again | **Open** |
| `--erase --recover` 850121, 850373, 850884 on `9598ec33` | [A pause made a node give up its directory](pause-rewinds-the-directory.md). | Fixed |
| `--recover` 940194 on `d6c3b865` | A cursor of a lost history got `bad_token`, and not `lost_in_restore`. Its history's name was the one in 4,096 that passes for a cold start (`Lineage.hasSameRecoveries`). | **Open**, and still a refusal. A longer name needs a new cursor. `LineageTest.aLostHistoryWhoseNamePassesForAColdStartIsStillALoss` is its expected failure. |
| `--erase --recover` 950214, 950279 on `5e68ea43` | The first is as 930023, but the founders restarted after the seed's last command. The second is emptied founders and purged entries. | **Both still fail.** The other 498 passed. The first's expected failure is `StalledRecoveriesTest.foundersThatWentOnWithoutAPurgeNeedTheOperatorAfterARestart`. |
