# E8: after `--era`, the new cluster never verified

- **Found by.** A model tester, whose part was backups.
- **How it showed.** `archive verify` said for ever that the archive had two histories.
- **Cause.** `EraChoice` asked again about the era that the restore had passed over.
- **Fix.** Beside the running cluster, only the eras that led to it must have ended.
- **Tests.** `LaterErasTest.theRunningClusterIsNotAskedAgainAboutOneThatItsRestorePassedOver`.
- **Cost.** None.
