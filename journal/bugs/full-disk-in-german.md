# On a machine set to German, a full disk ended the node

- **Found by.** A model tester, whose part was callers' machines.
- **How it showed.** Under `de_DE`, two of three nodes ran out of inodes and exited for good, where in English they refuse appends and recover.
- **Cause.** Java gives an error's text and not its number, and the C library translates it. Four places matched English words: `FileDisk` (a full disk),
  `DiskState` (no descriptors left), the command's output (a reader that left, as `head` does) and `FolderStore`.
- **Fix.** `SystemError` asks `strerror` how this process words each number. `FolderStore` no longer looks, since nothing acted on its verdict, and its message has the system's words.
- **Not chosen.** Setting the language in the launcher would miss a JVM that is started in another way.
- **Test.** `TranslatedErrorsTest` and `ReadFeedTest.aReaderThatLeavesIsNoFailureInGerman`.
