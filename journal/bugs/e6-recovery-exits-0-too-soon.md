# E6: a recovery and `node lost` exited with 0 while shards were down

- **Found by.** Model testers, whose parts were outages and the known issues.
- **How it showed.** A recovery that was run again after an interruption said that nothing needed one, while the members still copied. One that printed `Still down:` exited with 0, and so did `node lost`.
- **Cause.** The command waited only for the records that it had made itself, and a refused shard was only a note.
- **Fix.** It waits for every shard of the named nodes, and for the archive of each that is in a recovered history. Any that stays down is listed, and the command exits with 1. So do a dry run and `node lost`.
  A shard whose lost move the command orders again is now finished in the same run.
- **The same mistake elsewhere.** `shards rebalance` and `node restore` waited only for their own plan, which is empty in a second run. They now wait for the moves under way too, and a growth's keys.
- **Tests.** `UnknownCopiesTest`, `NodeLostTest`, `GrowthTest.aRebalanceThatPlansNothingStillWaitsForTheMovesUnderWay`.
- **Cost.** None. Exit 1 can follow a recovery of other shards, which the last line says.
