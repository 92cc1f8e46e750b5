# Reports of absences that had ended still counted

- **Found by.** A model's reading. The simulator then showed both cases.
- **How it showed.** A node lost its link to each of four peers in turn, each time for longer than a short `repair-grace`, and was replaced, though three always reached it. And a spare that had come back was passed over for a dead one.
- **Cause.** A report counted for ten minutes, whatever happened next.
- **Fix.** From level 3 a node withdraws its report once it reaches the other again (`Presence`). It finds its reports in the directory, so a restart forgets none. A copy of the old report does not count again.
- **Not chosen.** A shorter life for reports. The directory cannot know each node's grace, or how often it repeats them.
- **Tests.** `RemovalFaultsTest.reportsOfAbsencesThatHaveEndedDoNotAddUp` and `aSpareThatHasReturnedIsNoLongerPassedOver`.
- **Cost.** A new kind of directory record, one for each reported absence that ends.
