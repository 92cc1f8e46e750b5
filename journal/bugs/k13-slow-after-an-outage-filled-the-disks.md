# K13: writes were refused for minutes after an outage of the store had filled the disks

- **Found by.** A model tester, who checked recorded histories against the promises. It named both causes as suspects.
- **How it showed.** For over three minutes after the store was back, appends got `disk_full` on and off. The busiest shard was archived at one small volume every 5 s.
- **Cause.** While disks are full, each volume waits for the trim of the last, and that passed through three timers of a second. And a full member that held an offered base's end
  ignored the certificate, so it trimmed nothing until the archive had passed the end of its log.
- **Fix.** A leader that has spare room judges and trims that shard at once, and then goes on. A member trims under an offered certificate.
- **Tests.** `TrimmingTest.theBacklogOfFullDisksIsArchivedWithoutPauses` and `aFullMemberTrimsUnderCertificatesThatItWasOnlyOffered`.
- **Cost.** Certificates use up the reserve faster while compaction catches up. Below half of it the old pace holds.
