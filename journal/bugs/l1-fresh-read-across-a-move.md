# L1: a fresh read missed an acknowledged append while its shard moved

- **Found by.** A model tester, whose part was consensus and membership.
- **How it showed.** Three lagging nodes answered a read's round while they were no majority. The move then ended, the same answers were a majority of
  the new voters, and the read was served from the old commit.
- **Cause.** `QuorumReads` judged a round by the newest configuration, whenever its answers had been given.
- **Fix.** A round begins again, with a new id, when the voters in the log change. Feeds' ends, listings, exports and conflicts all use these rounds.
- **Why that is enough.** A log names new voters alone only after the joint entry has committed, so whatever commits later is held by a majority of
  them. If still later voters have taken over, one of the answers holds their joint entry, and the round begins again before it can end.
- **Not chosen.** Requiring a majority of every set that the round has met: the old members may have deleted their replicas.
- **The other users of `Quorum`,** by reading. Acks name an entry of the current term, so they stay true under new voters. A ballot names its voters and its last entry, and a
  candidate that takes entries gives up its campaign. Checkpoints and both audits name a generation, and count by the directory. `StepDown`, `PassOver` and the disks' rules
  only steer. `DirectoryFreshness` counted the voters of a log whose generation was over, and now counts the directory's.
- **Test.** `sim/run --resize`, which `SimulationTest` runs. With `read-across-a-move` planted, 3 of the first 60 seeds fail. No earlier mode shrank a shard under
  reads at two starved members.
- **Cost.** One more round trip for a fresh read that spans a step of a move, and one comparison for each flush with fresh reads.
