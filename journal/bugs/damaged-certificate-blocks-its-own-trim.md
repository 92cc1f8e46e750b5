# A damaged certificate was never repaired, once every peer had trimmed it

- **Found by.** A model that ran `sim/plant`: `sim/run --archive --trace 40` failed with "has not repaired".
- **How it showed.** A replica asked its peers for one entry each second for ever, and its trim stopped before that entry. Nothing was lost. It has been seen only in the simulator.
- **Cause.** A replica that gets no copy of a damaged entry trims it. But a trim finds the base of a volume that is far from the newest through its certificate in the log, and that was the damaged entry.
- **Fix.** After damage it follows the bases back through the store, as it does for a near volume (`LastLook`).
- **Test.** `TrimmingTest.aDamagedCertificateThatNoPeerSuppliesIsTrimmed`.
- **Cost.** Such a trim reads every later volume's base. If one of those is lost too, it still needs the log.
