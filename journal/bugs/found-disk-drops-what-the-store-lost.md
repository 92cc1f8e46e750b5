# A found disk dropped the last copy of what the store had lost

- **Found by.** A model, by reading.
- **How it showed.** In the simulator, the store lost a shard's later volumes with their certificates. A disk that returned after a recovery gave up its copy of those events, and set aside only the recovery's loss.
- **Cause.** `LastReadings` read as far as any certificate showed. It took the rest to be on the members' disks, which may have trimmed it.
- **Fix.** The reading says how far it came, and `OverruledLogs` sets the rest aside.
- **Test.** `PutBackTest.aFoundDiskSetsAsideWhatTheStoreHasLostWithItsCertificates`; planted as `unread-tail-is-spare`.
- **What went wrong.** At first a log that retired keys had misled set its forged tail aside too, and `FreshEvidenceTest` failed. Letting such a log drop that tail [was a loss too](rotation-drops-a-returning-disk.md).
- **Cost.** An overruled log with unarchived events now always leaves a file, which a purge asks to have deleted.
