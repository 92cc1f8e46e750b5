# H9: a store that hung stopped archiving, with no alarm

- **Found by.** Two model testers, whose parts were the stores and a review of the code.
- **How it showed.** A TLS upload that stalled, a download of a byte every 5 s, or a hung mount stopped archiving while `status` said healthy. `archive set` to a sound copy did not help.
- **Cause.** Only an exception counted as trouble, and nothing bounded a call. Closing a TLS socket waits for its blocked writer, and nothing ends an `open` of a hung file.
- **Fix.** Each call is made by a stand-in thread, which is left behind after 30 s and a millisecond for each 256 bytes, or when the archive moves (`GuardedStore`). That covers
  readers, the node's own work and the commands. A call that was left behind can neither fill nor upload its caller's buffer. The stand-in has its caller's priority, and its CPU time is charged to the budget.
- **Rejected.** A watchdog on the loop would have needed a second one for readers, and none would cover commands. An interrupt frees a virtual thread from a socket, but not from a file.
- **Tests.** `GuardedStoreTest`, four of whose tests hang with the deadline taken out; and torture's `hung-store`.
- **Cost.** Two hand-overs between threads for each call, and a copy of each downloaded piece; neither was timed. A hung call keeps its thread until the kernel lets go. With 512 such
  calls, only one is made each 30 s, until that succeeds: a tester pointed out that calls to a mount which was replaced never return. With 4,096, the node needs a restart or a move of the archive.
