# Named recoveries

## The problem

A recovery goes on from a log that lacks committed entries, so the shard then has two histories. Nothing said which one a log, a vote or a base
belonged to. Terms, clocks and lengths stood in for that, in five mechanisms, and each model tester broke them in a new way. In the worst case one lost
disk turned up with a higher term, won an election, and overwrote four healthy replicas.

## The rules

1. A recovery is one record that the authority signs: the shard, a random id, the chosen position, and the histories that it replaces.
2. Each replica is in one history. Its term is counted in that history, and every ballot holds the record, so votes, control entries and bases do too.
3. Replicas of different histories exchange nothing but the question "which history are you in?" and its answer.
4. The command first halts the replicas in reach, which must be a majority. It picks the best of their logs, and signs that log's end.
5. The record goes to the archive, and only then to those replicas, its founders. A founder takes it only while it is still halted for that very command.
6. Founders have lost nothing in the new history, so they count at once, even with empty disks. Only a log that holds the chosen position may stand.
7. Any other replica changes its history in two cases only. Either a majority of the members now serve another one.
8. Or another one has committed an entry and names this one as replaced, and no majority of the members' disks can still hold this one. With neither proof it waits.
9. A replica that changes its history keeps its log only if the new history keeps all of it. Otherwise it sets the log aside, and copies afresh.
10. It counts as having lost its disk, unless its log is from before a recovery that it had no part in.

Within a history the rules for elections, restarts, vouches and standing aside are unchanged. No clock and no counter is compared between histories.
