# Moving the archive off a hung mount froze every node

- **Found by.** A model tester, whose part was this round's changes to the archive. The fix of [H9](h9-a-store-that-hangs.md) had brought it in.
- **How it showed.** The archive's folder was a FUSE mount that stopped answering reads. After `archive set` to a sound copy, every node's engine stood still, and appends failed.
  Readers and trims that had met the hang stayed stuck too, with no finding in `status`.
- **Cause.** `GuardedStore` interrupted a call that it gave up. Interrupting a thread in a `FileChannel` closes the channel, and the interrupter waits in that close until the read returns.
  So the deadline freed no caller, and the loop hung when it closed the old store. The earlier tests hung in a semaphore or in the `open` of a FIFO, where an interrupter does not wait.
- **Fix.** A call that is given up is not interrupted. With it:
  - An upload to a folder looks again for its name before the rename, since no interrupt now ends one that hung in its sync.
  - A folder's stream is closed only between reads. The JDK's close would queue a real-time signal every 50 ms for as long as the read hangs.
  - A command that makes a folder an archive does so under the same deadline. It had none.
- **What the first fix broke.** The tester read that S3's downloads and retries had stopped at the interrupt, so a trickle now never ended, and that a stream which opened too late stayed open.
  Stores now ask between steps whether their call is still awaited (`StandIn.requireAwaited`), and a late stream is closed.
  Tests: `S3RepliesTest.aTrickleThatWasGivenUpIsHungUpOn` and `GuardedStoreTest.aStreamThatOpensTooLateIsClosed`.
- **Also read.** The other interrupts (an overdue reader, a node's stop) reach threads that only wait for their stand-in. The certificate's follower reads with `Files.readString`, whose channel ignores interrupts.
- **Rejected.** Interrupting from a third thread: it frees nothing on a hard mount, and keeps one more thread and its signals for each hung call.
- **Tests.** `GuardedStoreTest`'s store now hangs inside an interruptible channel, and six of its tests time out without the fix. `FolderStoreTest.aSlowUploadDoesNotReplaceWhatWasStoredMeanwhile`.
  The quiet close and the command's deadline need a mount that hangs, and have no test in the build.
- **Cost.** One more `stat` for each upload to a folder.
