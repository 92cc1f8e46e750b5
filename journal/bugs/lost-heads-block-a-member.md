# One lost object of a quiet shard kept an emptied member from counting

- **Found by.** A model tester, whose part was this round's changes to the archive.
- **How it showed.** The store lost the heads of a quiet shard's newest volume, or the base of a wholly trimmed one. A member with a new disk had not caught up after 150 s.
- **Cause.** Only the member missed the object, and it has no log to write it from. The leader's samples read no heads. And a base was made again only from entries that were not trimmed.
- **Fix.** While a leader offers a base, it looks every 5 s for that base and its heads (`Scrubber`), and writes again what is missing. Each sample looks for the heads too.
  A replica writes its own base again from its disk (`Rewrite`).
- **Rejected.** Letting the member take the base from its leader after any failed fetch, as in an outage. A far-behind member would then give up its log just when the store is known to lose objects,
  and the object would stay lost for a restore. Samples alone are not enough: they go by a shard's entries, so a quiet one is hardly ever drawn.
- **Still waits.** If a trimmed volume is lost together with its heads, the member waits until the operator has put one back. An alarm names the object.
- **Tests.** `FailingStoreTest.whatAnEmptiedMemberStartsFromIsWrittenAgain`, and a case of `whatIsLostIsWrittenAgainThoughNoTrimIsDue`. With the newest volume untrimmed, a script passed without the fix too, and was not kept.
- **Cost.** A read of the base and of one byte of each object with heads, at most every 5 s for each shard on offer; and those bytes with each sample.
