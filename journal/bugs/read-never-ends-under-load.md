# `read` without `--follow` never ended under load

- **Found by.** A model, by reading the code. Its test then showed it.
- **How it showed.** While events came faster than they were printed, the command went on for ever. So did `--group`, if a shard was down
  when it began.
- **Cause.** It ended only at a page with no more. A group's command asked for the end once.
- **Fix.** `FeedEnd` seeks the end beside the reading, and again after a failure. The command stops once its cursor has passed that in every
  shard. It says `"more": false`, since it has all that was committed before the call.
- **Test.** `ReadFeedTest.aReadEndsThoughEventsComeFasterThanItPrints`. The second search of a group has no test of its own.
- **Cost.** A feed of more than one page asks each shard for its end.
