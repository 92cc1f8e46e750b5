# A trim passed over a lost table of the volume that it trimmed

- **Found by.** A model tester, whose part was the archive and trimming.
- **How it showed.** The store came back from an outage without a volume's heads. Every member trimmed that volume, with no alarm. `archive verify` then failed, and a restore needed `--quick`.
- **Cause.** A look took the tables of the replica's own base for read. One of those can belong to a volume that is not yet trimmed, and once a newer volume has taken it in, nothing else misses it.
- **Fix.** That excuse holds only for the tables that lead to the entries. A volume's own are always read with it (`LastLook`).
- **Wrong guess.** Two forms of the test passed without the fix: the members' bases differed, and the table that was lost was in none.
- **Test.** `TrimmingTest.aTableThatAnEarlierTrimHasReadIsReadAgainWithItsVolume`.
- **Cost.** Some tables are downloaded twice.
