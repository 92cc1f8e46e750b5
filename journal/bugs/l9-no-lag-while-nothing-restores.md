# L9: "no lag" while nothing could be restored

- **Found by.** A model tester, whose part was the stores.
- **How it showed, and why.**
  - A lost object of the directory, or the genesis, went unseen, and `archive flush` passed. Nothing looked again at what had been read back once.
  - The lag was 0 while a certificate was committed and not in the store. It was measured from the committed one.
  - A versioned SeaweedFS was trimmed into and could not be restored from. Its listing repeats the key that it starts after, and only one page was ever listed before a restore.
- **Fix.**
  - A flush reads back the whole directory, and each shard's newest base, heads and certificate. A second tester found the heads left out. The directory's leader also reads 32 objects a minute. What is lost or damaged is written again.
  - The lag counts from the published certificate. A new leader whose store does not answer within 2 s counts from the one before the newest.
  - The repeated key is left out. The probe lists to the end, and a node trims nothing until a listing has shown it the genesis.
- **What went wrong first.** A damaged object of the catalog got a new random name at each reading. Its second name is now fixed.
- **Tests.** `FailingStoreTest`: `aFlushLeavesWhatARestoreStartsFrom`, `whatIsLostIsWrittenAgainThoughNoTrimIsDue`, `aVolumeLagsUntilItsCertificateIsPublished`,
  `nothingIsTrimmedIntoAStoreThatCannotBeListed` and `aDamagedObjectOfTheDirectoryGetsOneSoundCopy`; `S3RepliesTest.aListingMayBeginWithTheKeyThatItWasToStartAfter`.
- **Cost.** A flush makes two more requests for each shard and downloads its heads. It makes one for each 256 entries of the directory, and up to 255 for its newest: 38 s at 150 ms each. It still does not read old volumes.
