# E8: the lag gauge counted an erased event

- **Found by.** A model that reviewed the design, and a model tester of the known issues.
- **How it showed.** A stopped position had a lag of 0 events, and the gauge was past 100 s.
- **Cause.** `PositionLags` remembered the oldest unread event until the position moved.
- **Fix.** It also remembers the shard's last removal, and searches again after a newer one.
- **Test.** `RemovedAnswersTest.noPositionLagsForRemovedEvents`.
