# A removed node kept a half-written key

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** A node was killed between writing a new key and renaming it. After its removal it said that it had erased its keys, and `keys/.writing-N` held the last.
- **Cause.** Nothing deleted what `PrivateFiles.replace` leaves at a crash, and `KeyRing.erase` deleted two names.
- **Fix.** Such files go at each start, once the data folder is locked, and when the keys are erased. An operator's folder was [mended later](killed-command-leaves-the-authority.md).
- **Tests.** `RemovedNodeTest.aRemovedNodeLeavesWhetherItWasRunningOrDownAndNobodyTakesWhatItRelays` and `aNodeWhoseKeysWereRevokedWhileItWasDownKeepsThemAndServesNothing`.
- **Cost.** None.
