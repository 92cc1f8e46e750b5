# A recovery's dry run advised a restore that kept less

- **Found by.** A model tester of the operator's tools.
- **How it showed.** After an earlier recovery, it said that the archive had more, "which only a restore keeps". Those entries had been given up, and the restore lost events that the recovery would have kept.
- **Cause.** It took the highest certificate of any history.
- **Fix.** It passes over those that an archived recovery gave up.
- **Test.** `ArchivedLossTest.aDryRunOffersNoRestoreOfWhatARecoveryGaveUp`.
- **Cost.** A recovered shard's bases are read until one counts. After an interrupted recovery, the next run does not repeat what the archive has beyond it.
