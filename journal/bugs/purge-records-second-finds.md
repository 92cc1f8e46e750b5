# What a tester broke in the purge's records

Found by a model tester whose part was this change, but for the first row, which a test on a real S3 server showed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Every purge failed on SeaweedFS with versions. | A claim's name began with its edition's, and that server lists such names out of order. | Another name | `GoneTest.fromTheNodesAndFromABucketWithVersions` |
| A purge from before `cluster upgrade` wrote erased events back after they were gone. | It never asked whether it was overtaken. | It asks once the level has risen, and until then goes by new marks. | `PurgeRecordsTest.oneThatIsPausedAtItsUploadBringsNothingBack` |
| A timer's purge with nothing to remove made a put-back refuse every earlier backup. | Each run's `begun` replaced the last, and raised the bound. | In one history, the first record of a sweep stays. | `RulingsTest`, `GoneTest.foldersFromBeforeThePurgeCannotBePutBackButLaterOnesCan` |
| After a restore, one crash in an upload and any hold stopped every purge. | An upload without a base counted as lost history. | The purge reads its chain or its bodies, and deletes it if the live log has them. | `LostHistoryTest.butAnUploadOfWhatTheLogHasIsNoLostHistory` |
| A paused leader that had been removed finished its upload after `gone`. | No purge waits for a removed node. | A job uploads nothing after a pause of 5 s (`WakefulStore`). | `WakefulStoreTest` covers the store, and only the tester's script the whole. |
| A cluster that a restore had replaced could write purged objects again. | Its repair looked for purges only in its own era. | It refuses once a later era has run, or the archive has moved. | Only the tester's script |
| Releasing any hold of a tenant that was created again ended the lost one's holds. If it was deleted first, nothing could. | No order can name those holds, so any release was taken for one. | `--end-lost-holds` | `GivenUpEventsTest.aLostTenantsOwnHoldEndsOnlyByName` |

**Cost.** A node that is paused for 5 s cuts its volume again.
