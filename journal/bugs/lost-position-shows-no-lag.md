# The lag gauge said 0 for a position that a recovery had lost

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** A recovery cut 40 entries that a position had passed. Its reader was stuck, five new events waited, and the gauge said 0.
- **Cause.** `PositionLags` searched from the cursor's bare index, and kept how far it had searched across a recovery.
- **Fix.** It searches from where the reader would go on if it accepted the loss, and begins again in each history.
- **Test.** `PositionLagsTest.oneWhosePlaceARecoveryHasLost`.
- **Cost.** One more lookup for a position of an earlier history.
