# An HTTPS append got 504 although its leader answered

- **Found by.** Torture, once it judged HTTPS during planned work ([T1](t1-planned-work.md)): `--scenario archive --s3`, seed 20270202, on four busy cores.
- **How it showed.** Five appends got "the events are saved, by this request or by an earlier one" with no fault, one after 319 ms.
- **Cause.** It came with the fix of [L17](l17-first-append-called-duplicate.md). The forwarding client sends a copy of an append that is 200 ms late. If the copy's "duplicate" came first,
  it stopped listening for the first attempt, whose answer would have settled it, and said that it could not tell. This is from reading, and the test shows it. A deposed leader gives the same reply, rightly, so some of the five may have been that.
- **Fix.** A strict call that is told "duplicate" waits for its attempts that are still unanswered.
- **Test.** `OutcomeTest.aStrictAppendWaitsForItsFirstAttemptWhenACopyIsCalledADuplicate`, which fails without the fix.
- **Cost.** If the first node stays silent, the 504 now comes at the end of the node's 5 s, and not at once.
