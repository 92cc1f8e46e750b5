# Y1: a slow batch ended as unknown because of its own copy

- **Found by.** A run of CI on a crowded machine, in `TortureTest.removalsStayGoneThroughAPurgeAndARestore`. The failed calls of `frames-in-flight` (N6) have the same message.
- **How it showed.** Appends of a batch got `outcome_unknown` during `archive flush`, with no fault. On three busy cores, `torture --faults flush,rotate,move --archive --seconds 60 --nodes 5 --shards 2 --rate 150 --seed 1`
  showed it five times, in two batches. Each had taken over 300 ms, and had a version conflict.
- **Cause.** After 200 ms the client sends a copy of a slow append to another member. If the leader then answered first, the call ended at once, and counted the copy as one that may have run.
  What follows a conflict on its stream is then unknown. The follower's refusal was a moment away.
- **Wrong guess.** The flush, the purge and the removals had no part in it.
- **Fix.** One rule for every append: if its answer would be unknown only because of attempts that are still out, it waits for those, and is sent nowhere else. It stops waiting at its deadline, after 5 s, or once
  such a node has been silent for 3 s. This replaces the same wait for a strict call's duplicates.
- **Test.** `BatchOutcomeTest.whatFollowsAConflictIsSkippedOnceASlowNodeHasRefusedItsCopy`.
- **Cost.** Beside a node that holds an attempt and does not answer it, `outcome_unknown` comes up to 5 s later.
