# J53: a member cannot be sent purged entries (open)

- **Found by.** The model that built the purge.
- **How it shows.** A member misses a purge. Before it has caught up, another is removed by force. The shard needs the first, and stays down.
- **Cause.** The removed node signed the base, so nothing proves it, and no majority can seal a checkpoint. The leader would then copy the entries out of the archive, but a log takes no stub.
- **Not tried.** The member could follow the hash chain from its own last entry to the base's end through the editions, and take the base on that proof. Or a purge could wait for every member, which would let one dead node keep all bytes in the store.
- **Test.** `PurgeRecordsTest.aMemberThatMissedThePurgeCatchesUpThoughNoBaseCanBeProved`, expected to fail.
