# No export resumed with a profile from before the cluster grew

- **Found by.** A model tester, whose part was the clients. It came with [the last fix of resuming](export-cannot-start-again.md).
- **How it showed.** After growth from one node to three, a sound `FILE.partial` was thrown away each time: "the handover to directory generation 1 is by fewer nodes".
- **Cause.** The root that judges it took today's size and key floors from the routes, and only today's members. A handover to members that a root does not name is judged by that size and those floors.
- **Fix.** The members of earlier generations come from a fresh head. Today's still come from the routes, and the statement and the checkpoints are judged as before.
- **Test.** `UnevenWorkTest.anExportThatBeganAfterSuchGrowthResumes`. The earlier test only showed that an export ended well.
- **Cost.** One more head for each resumption.
