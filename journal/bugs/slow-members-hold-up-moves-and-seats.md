# Slow members held up moves, and never counted again

- **Found by.** A model tester, whose part was consensus on slow links and disks.
- **How it showed.** With a round trip of 180 ms and 50 appends a second, no drain or rebuild ended. With 200 ms to one member and 4,000 appends a second, that member stayed
  `catching_up` after a restart, and the next single failure stopped the shard.
- **Cause.** Two fixed bounds in `Progress`: acks within a quarter of `failure-timeout` for a move, and 256 entries for a seat. A member on the live stream trails by its delay times the rate, and can do no better.
- **Fix.** A member that takes the live stream, and acks within 3 s, has caught up. One that has stayed on the stream for 3 s is level if it acks within `failure-timeout`, or twice the
  time of the quickest present voter. A hand-over still wants 256 entries, since appends wait for it.
- **Tests.** `SlowMembersTest`, with two planted bugs.
- **Cost.** A move to members that are slower than the present ones now ends, and commits are then as slow as they are. Two fields of `Progress` change on the path of acks, in place of one.
