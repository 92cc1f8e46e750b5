# The client errors of `torture --s3`

- **Found by.** An earlier run, with 13 errors that nobody traced. Its history is gone, so a model ran two more on four cores, and traced each error of those.
- **Every node down.** `--scenario archive --s3`, seed 20270202: 625, all in `kill-all`. The rig starts five nodes at a time, the sixth was up after 10 s, and shards wait for every member. `vouch` is alike.
- **After `hung-store`.** Seed 20270403: 28 retries of old events got "this needs the archive", the last 18 s after the store's 2 s of hanging. Seven began during `revoke`, which is planned work.
- **Cause.** A call that the store never answers kept its reader until the call's own 30 s were over, though its request was refused after 5. A node has 16 readers, and a tenant may use 8. No answer was wrong.
- **A wrong turn.** The rig was first made to wait 35 s before planned work. That hid the failures of a node whose store was sound again, and is undone.
- **Fix.** Once a reader is given up and its call has lasted a whole wait, 4.8 s, the loop interrupts it, and `GuardedStore` leaves the call behind as it does after 30 s.
  The interrupt is sent and cleared under the wait's lock, so it cannot reach the node's own files. No page is lost by it: a late one was never used.
- **Rejected.** An interrupt at the request's deadline. Readers leave a long queue just before theirs, so a hung store would be left with a call for every request.
- **Tests.** `HistoriesTest.aCallThatHangsKeepsItsThreadForOneWaitAndNoLonger`, which fails without the fix, and `GuardedStoreTest.anInterruptFreesTheCallerForItsNextCall`. The simulator's tasks cannot wait, so no bug is planted.
- **On real processes.** `--s3 --faults hung-store,revoke`, seed 20270403, one run each on a shared machine. Before: 25 client errors in three hangs, and a stall of 14.1 s. After: none in five, and 4.1 s.
- **Cost.** Readers leave calls behind up to six times as fast. So a hang under load can reach the [512 calls](h9-a-store-that-hangs.md) in about two and a half minutes; that is computed, not measured.
- **Left.** Hung calls can still hold up other reads for 4.8 s. The node's own archiving waits its 30 s for each: a flush after two hangs took about a minute, with the fix and without.
