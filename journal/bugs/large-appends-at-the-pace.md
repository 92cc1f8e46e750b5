# At the archive's pace, large appends held up every neighbour

- **Found by.** A model tester, whose part was the core. [The pacing of appends](n5-archiving-falls-behind.md) had brought it in.
- **How it showed.** With a slow store, one tenant sent appends of the largest size. A neighbour's appends of a few bytes took 2.1 s at the median, and up to 8.8.
- **Cause.** An append pays for its time afterwards, and the whole node waited for that: 7 s for the largest at the least pace.
- **Fix.** An append that takes under a quarter of a second at the pace may pass such a debt, which is 64 KiB at the least. Together those get half of the pace, so the debt still ends. Larger ones wait aside, in their order.
- **Not chosen.** Having each tenant wait for its own debt: every further tenant could then overdraw by a whole append. Paying first: the largest would outlast the 5 s that an append may wait.
- **Test.** `PacedQueueTest`; planted as `small-appends-wait-for-large-ones`.
- **Left.** A neighbour's own large appends still wait their turns among the others.
