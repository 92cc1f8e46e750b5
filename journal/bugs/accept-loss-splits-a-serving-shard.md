# An accepted loss founded a second history of a shard that had lost nothing

- **Found by.** A model tester, whose part was the core.
- **How it showed.** Shards had finished a move, and the directory's members were lost before it was recorded. After the vouches that `status` advised, a fresh read of such a shard at an emptied node gave no events.
- **Cause.** An emptied old member knows only the recorded generation, and hears no leader. The node passes over only shards whose leader it hears, and the command spared only those to be recalled.
- **Fix.** The command also spares, at each node, the shards that have left it (`ShardStatus.hasLeft`): a later generation is committed, and a majority of its members have a copy, with or without a leader.
- **Not covered.** New members that do not answer the command cannot show that.
- **Test.** `ShardStatusTest` has the rule. No test covers the command's use of it. On six processes, all four runs without the fix that came to the vouches had such reads, and neither of two with it.
  Those two, and one run without the fix, then left other shards of that scene without a leader, which is another bug.
- **Cost.** A node of `b6150dae` cannot be told to spare a shard, so in this case it refuses the command.
