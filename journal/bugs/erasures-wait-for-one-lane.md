# Erasures on several shards all timed out

- **Found by.** A model tester, whose part was the core. [The wait for the archive](g6-restore-undoes-an-erasure.md) had brought it in.
- **How it showed.** With a sound S3 store at 100 ms a call, eight erasures on eight shards of one node all got 504 after 10 s.
- **Cause.** Each waits for a flush, which is about 20 calls in a row. A node ran all its shards' steps one at a time and in turn, so all finished last. Members checked one volume at a time too.
- **Fix.** Steps that hold no volume, and small volumes that a flush waits for, go side by side in lanes of their own. Members check small volumes in the same way. The eight now take 2.4 to 3.5 s, where one takes 2.1.
- **Test.** `SmallFlushesTest`; planted as `small-flushes-go-in-turn`.
- **What went wrong.** At first a small volume was a quarter of a full one. In the simulator that held fewer control entries than each volume adds, so every flush took longer than the last.
- **Cost.** A small volume has buffers of its own, which take up to about 12 MiB if it merges tables. A node may have 52 threads waiting for the store in each of its two pools, where it had 20 in one.
- **Left.** The lanes are 4 to 16 wide. Several times as many shards at once, or shards with over 512 KiB unarchived each, can still outlast the 5 s. The erasure is then hidden, and its retry is answered once the archive has it.
