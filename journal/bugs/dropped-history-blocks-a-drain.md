# A dropped history kept a former member from going

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After a put-back and `--drop-lost-history`, a repeated drain left a replica that blocked purges and `node remove`. `status` said that the store had lost a base.
- **Cause.** The drop leaves certificates. `LastReadings` failed at the first whose base was gone, and never came to the live history's.
- **Fix.** In a recovered shard it passes over such a certificate. The copy still goes only after a reading under another.
- **Test.** `PutBackTest.aDroppedHistoryKeepsNoFormerMemberFromGoing`.
- **Cost.** None.
