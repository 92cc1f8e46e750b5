# K13: writes were refused for minutes after an outage of the store had filled the disks

- **Found by.** A model tester, who checked recorded histories against the promises. It named both causes as suspects.
- **How it showed.** For over three minutes after the store was back, appends got `disk_full` on and off. The busiest shard was archived at one small volume every 5 s.
- **Cause.** While disks are full, each volume waits for the trim of the last, and that passed through three timers of a second. And a full member that held an offered base's end
  ignored the certificate, so it trimmed nothing until the archive had passed the end of its log.
- **Fix, of the second cause.** A member trims under an offered certificate. The tester's rig (seed 9, 120 s, five nodes on four cores) then stalled for 42 s and 26 s, counting the
  outages themselves, and broke no promise. The old build was not run on those cores.
- **What failed.** The leader judged and trimmed at once, and went on without the timers. Full followers still trim and compact by theirs, so the certificates used up one's
  whole reserve, and it never wrote again (`disksThatFilledDuringAnOutageEmptyByThemselves`, seed 2). That is worse than the wait, so it was undone. A leader would have to
  know how much of its reserve each member has left.
- **Fix, of the first cause.** The seals now tell it that. A member with no room to spare seals only once it has trimmed under the last certificate. The leader goes on at once if every member
  has sealed, and otherwise after 2 s. In the simulator ten volumes take under 5 s, where each took 3.
- **Tests.** `FullDisksTest.aFullMemberTrimsUnderCertificatesThatItWasOnlyOffered` and `theBacklogOfFullDisksIsArchivedWithoutPauses`; planted as `full-certifies-without-room`.
  The test that the first attempt broke passed with 60 seeds.
- **Cost.** While full disks stop a shard, every member checks each volume. With one down or without spare room, a volume still takes 2 to 3 s.
