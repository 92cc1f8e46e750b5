# L7: every replica trimmed a damaged volume

- **Found by.** A model tester, whose part was the archive and restore.
- **How it showed.** One byte of a certified volume changed. The scrub named it, all three nodes trimmed it anyway, and the event was gone. A volume that was deleted as the manual
  advised was not written again until its trim came.
- **Cause.** `LastLook` read one piece of each volume, and nothing of its index.
- **Fix.** Each member reads back every piece that it is about to give up, with its slots, and a whole volume before its first entry goes. It reads each table when a trim first
  relies on it. No cached page counts, and a trim covers 16 volumes at most, so it follows soon after the reading. Any work that misses an object, the scrub included, starts a
  [rewrite](h10-store-loses-its-last-writes.md).
- **The same mistake elsewhere.** A member that starts from the newest base does without entries that nobody has trimmed. A move to new members, or disks that filled in turn, took
  every copy of a damaged volume that way. The leader now reads back what it still holds before it offers a full member a base, and [a member before it leaves](move-waits-for-days-of-log.md).
- **What a second tester broke.** The first fix read only what reads need. An older volume's base and its merged-away tables could be lost, and a restore was then refused without
  `--quick`. Those are read too (`whatWasWrittenWithAnOlderVolumeIsWrittenAgainBeforeItsTrim`).
  A sample that could never be read also stopped its node's other samples (`aSampleThatNeverReadsStopsNoOther`).
- **Rejected.** Having the trim consult the scrub, which helps only for damage that a sample meets. Making each base again, as a signer does: five members would do the costliest
  part of archiving that three do now. Reading the whole index for each trim: a table can have 3 GB, and follows from the volumes.
- **Tests.** `FailingStoreTest.oneFlippedBitHoldsTheTrimUntilItsObjectIsWrittenAgain`, `whatIsLostIsWrittenAgainThoughNoTrimIsDue`,
  `LastCopiesTest.aMoveDoesNotTakeTheLastCopiesOfADamagedVolume` and `aFullMemberKeepsItsCopyOfADamagedVolume`; planted as `trim-after-a-sample`.
- **Cost.** Each replica downloads and hashes each volume once more, or twice if it trims it in parts, and each table once or twice. This was not timed. If a volume is lost after every
  member has trimmed a part of it, they keep the rest, and trim that shard no further until it is put back.
