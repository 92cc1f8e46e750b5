# X6: the operator's clock decided how long keys and orders lasted

- **Found by.** A model tester, whose part was time.
- **How it showed.** On a fast clock a key for 5 s lasted 30 days, and so did an order. On a slow one `cluster upgrade` never succeeded.
- **Cause.** Both were dated locally, the directory checked only one direction, and an order that was dated again kept consents that were bound to its old id.
- **Fix.** `Present` takes the time from a majority of the directory's members. At level 5 an order from the future is refused, and dated again. The upgrade gathers consents for each id.
- **What failed.** The median of the first majority to answer let two of five clocks decide, as a second model tester showed.
- **Tests.** `OperatorsClockTest`, `ClocksTest`, `LateOrdersTest.anOrderFromAFastClockDoesNotOutlastItsMinutes`.
- **Cost.** Where clocks disagree, an order waits up to 3 s for the remaining members. Nodes of an earlier release count as agreeing with the signer.
