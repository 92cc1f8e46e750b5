# After a blackout, a member that is behind stands aside

**Problem.** After a majority has restarted, nobody counts, so a shard needs everyone: all five vote, and all five must
hold the new term's first entry before it commits. An empty member can hold it only after copying the whole log, and an old
one likewise. So the outage grew with the data: 10 s at 0.4 GB and 23 s at 1.3 GB in model-run trials, which is hours at the intended size.

## What P8 needs

The assumptions: any minority of the disks may be old or empty; an old disk cannot be told from a good one; a bad disk's earlier
process may still be running; no rule may use a clock.

**Everyone's vote is needed.** A commit is on three disks, of which two may be bad, and nobody knows which. Only all five
are sure to include the third. That costs no copying, since an empty member can vote for any log.

**Everyone's copy is not.** The first entry seats the new incarnations. The danger is that the old seats still make a
majority: two earlier processes of the bad disks, and one good member that has not got the entry. Holding the entry
shuts that out, because the good member then refuses older logs. But all that is used of it is the refusal. So a member
may give the refusal without the entry.

## The rule

A member that does not count *stands aside* for term T: it syncs T as its **fence**, and then says so. Until its log has
an entry of term T or later,

1. it does not become recovered, even by an older commit that seats it;
2. a vouch makes it count only in votes for logs that have such an entry.

The first entry of term T, and no other, is then committed when every voter has either synced it or stood aside for T, each
by its seated incarnation; a majority have synced it; and only a minority are empty.

## Why it is safe

Let P be that entry. Call a member *good* if its disk is, so every majority has a good member.

- **P is durable, and is found.** A majority hold it, so a good member does. Any later election by everyone needs that
  member's vote, and so its winner has P.
- **No majority that counts can miss P.** It has a good member. That one holds P, or has the fence on its disk, over restarts too.
  If it holds P it votes only for logs as new, and reports P to a read. If it has the fence, it counts only once its log
  or the candidate's reaches term T, and every such log has P, by induction on the terms.
- **Nothing earlier is lost or still to come.** Elections are as they were, so T's leader has every earlier commit. Every member
  has promised T before it stands aside.
- **Later entries need no new rule.** The holders become recovered, and are a majority that counts. Those who stood aside
  catch up as any restarted member does, and count for nothing until then.

The fence names a term, so it vouches only for that term's first entry. A later change of seats in the same term needs everyone's
copy as before; a leader that would wait for that resigns, and the next election is by everyone.

A fence costs no availability. The leader asks for it only once a majority hold P, so any majority that an operator vouches for has a log
that its fenced members can vote for. An election by everyone ignores fences.

## Options

| | Why not |
|---|---|
| Keep the rule, and bring shards back one by one, the busiest first | The last shard still waits for the whole copy, and P8 does not need that. |
| Give the empty member a snapshot of the configuration and a log that starts at the new entry | Every other part assumes a log from index 1. It is the fence with more machinery. |
| Take the vote itself as the promise: commit on any majority that elected the leader | No message and no field. But a vote cannot bind a later vouch, since the term may never get an entry, and then nobody could be vouched for. Unbound, a vouched member and two old processes are a majority. The model shows that as its search without the fence's limit on a vouch. |
| Let a member that is behind call itself empty | A good disk would then count as lost, and one real loss more could need `--accept-loss`. |
| **A fence, asked for once a majority holds the entry** | Chosen. It costs one more sync and two small messages, only where a member is behind. |

The others were ruled out on paper, and not built. The fence is kept in the header of the hard state's record, which earlier releases
ignore, so one that is started too late still reaches the level's rise and says so.

## The model

`RestartModel` has elections, entries that seat incarnations, late and lost messages, restarts, vouches, and bad disks whose
first processes run on. It checks that no commit is overruled, and that no replica could prove a read fresh without one. It remembers states
by 64-bit fingerprints. It leaves out moves, liveness, and a disk that recovers before another is lost; the simulator has those.

| Members | Starts from | Bad disks | Elections | More restarts | Changes of seat | Vouches | States, all safe |
|---|---|---|---|---|---|---|---|
| 3 | a blackout | 1 | 2 | 0 | 0 | 1 | 1,055,227 |
| 3 | a blackout | 1 | 1 | 1 | 1 | 1 | 1,207,300 |
| 5 | a blackout | 2 | 1 | 0 | 0 | 1 | 1,134,307 |
| 3 | a running shard | 1 | 2 | 2 | 0 | 1 | 12,443,895 |
| 3 | a blackout | 1 | 2 | 1 | 0 | 1 | 22,309,769 |

Without any one of its eight rules it finds a violation. The simulator's scripts catch eight planted bugs in the code, and in
3,000 new seeds, none of which failed, a member stood aside in 506.

## What it gains

Five nodes on one 8-core virtual machine, 1,024 shards, all killed and started at once. The times are until the last of eight
tenants' first writes, with the JVMs' start. Both builds copy in bulk, and differ only in this rule. Each figure is one run.

| Log on each node | Rule | Good disks | One empty and one old | All caught up, about |
|---|---|---|---|---|
| 0.45 GB | everyone holds the entry | 5.3 s | 11.1 s | 11 s |
| 0.45 GB | standing aside | 3.6 s | 6.9 s | 10 s |
| 2.0 GB | everyone holds the entry | 5.3 s | 26.7 s | 28 s |
| 2.0 GB | standing aside | 5.8 s | 8.6 s | 25 s |
| 1.7 GB, in 4,096 shards | standing aside | 6.8 s | 9.0 s | 25 s |

The rest of the gap is probably in the elections, where the empty or old member stands first for two shards in five, and the next waits a
failure timeout. That was not traced. It does not depend on the log's length: the scripts pass with no entry reaching those members at all.

Run again at `25ccca6d`, first writes came after 4.3 s with good disks and 7.3 s with the bad ones at 0.9 GB, and after 6.5 and 7.6 s at 2.5 GB.
