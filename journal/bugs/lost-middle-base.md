# A lost base between others was never written again

- **Found by.** A model tester, who tried to break [the fix for emptied members](emptied-in-turn.md).
- **How it showed.** The store lost the base of the second-newest volume, which the members kept whole. An emptied member never counted, and a drain never ended.
- **Cause.** The look at an older volume walks back through the bases, and missed that one. `Rewrite` was told the place of the older volume, and made that one's base again, for ever. A trim walks the same way.
- **Fix.** A look that misses a base on its way finds its own through the log. The lost one is then missed in its turn.
- **Test.** `LastKeepersTest.aLostBaseBetweenOthersIsWrittenAgain`.
- **Cost.** None while nothing is lost.
