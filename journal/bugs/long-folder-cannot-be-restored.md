# A folder archive with many certificates could not be restored

- **Found by.** A model tester, whose part was callers' machines.
- **How it showed.** With 17,500 certificates of one shard, on a mount that takes 2 ms for a file's attributes, `cluster restore` gave up on a sound store.
- **Cause.** `FolderStore.list` asked for every file's size in one call, and a call has 30 s.
- **Fix.** It reads the names, and asks for sizes in order until the page has 100 items or a sixteenth of the folder, whichever is more, or has taken 2 s.
- **Test.** `FolderStoreTest.aLongFolderIsListedAPageAtATimeAndInOrder`.
- **Cost.** Each page reads its folder's names again, and that alone must still fit in one call.
- **Not changed.** A restore counts every certificate, to see whether the archive has forked, so it still asks for each one's size. This one took 48 s.
