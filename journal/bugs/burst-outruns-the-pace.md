# A burst filled a small disk before the pace began

- **Found by.** A rerun of a model tester's script for [N5](n5-archiving-falls-behind.md), which had passed before.
- **How it showed.** A node with 1,500 MiB took events of 1 MB at up to 450 MB a second. The backlog swung between 5 and 826 MiB, and after 41 s appends got `disk_full`, with no fault.
- **Cause.** The pace begins once the backlog has grown from one volume to a later one, which takes two or three reviews a second apart. It ends as soon as the backlog is gone. So each time, appends had seconds with no limit.
- **Fix.** With an archive, a leader always takes at most about one slack a second, which is 4% of its disk, or 64 MiB if that is more. In the same run the backlog stayed under 181 MiB, with at least 296 MiB free.
- **Not chosen.** Keeping the pace for a while after a backlog, which does nothing for the first burst.
- **Test.** `PacedQueueTest.appendsTakeAboutOneSlackASecondWhileTheArchiveKeepsUp`.
- **Cost.** On that disk a burst gets about 90 MB a second, with no alarm. A disk of 25 GB allows 1 GB a second.
