# One lost object kept every later removal of its shard from being gone

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** A damaged object with an erased event was deleted, as the only way to be rid of it. Every later purge exited with 1 and named it.
- **Cause.** A missing object counted as damage, so no `gone` was recorded, and each purge covered it again.
- **Fix.** An object of which the store has no form and no version holds nothing. The manifest notes it. If it comes back, `erasure list` says `hidden`, and the next purge rewrites it.
- **Test.** `LastLookTest.anObjectThatIsLostHoldsNothingUntilItComesBack`.
- **Cost.** A purge no longer reports such a loss. Reads, the scrub and `archive verify` do.
