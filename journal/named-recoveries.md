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
8. Or another one names this one as replaced, has an entry that is committed or on a majority, and no majority of the members' disks can still hold this one. With neither proof it waits.
9. A replica that changes its history keeps its log only if the new history keeps all of it. Otherwise it sets the log aside, and copies afresh.
10. It counts as having lost its disk, unless its log is from before a recovery that it had no part in.

Within a history the rules for elections, restarts, vouches and standing aside are unchanged. No clock and no counter is compared between histories.

## Why each rule is as it is

**The record is in the ballot.** A ballot is already inside every vote, election certificate, hard state, control entry and base, so one optional field names the history
in all five. Without a recovery it encodes to the same bytes as before. The offline verifier reads only the start of a control entry, so it needed no change.
The Java client of the release before reads all of it, and so cannot follow a directory that is recovered and later moves.

**Messages carry the history's name.** The first plan relied on the ballots alone. But both histories use the same term numbers, often under the same preferred leader, and a
cosignature, a repair or an offer of a base holds no ballot. Each would have needed its own check. One envelope needs one, and an earlier release skips it as an unknown message.
Blocks go without it, since their entries count only where their hashes link.

**A change of history restarts the replica.** Changing it in place would have left a base's download, an audit or a read under way from the old history. A restart ends them all.

**A record does not overrule by itself.** "The record that names mine wins" loses acknowledged events in two ways. A command can die after reaching one node, while the old history
goes on. And every disk can be put back to before a recovery, with no command afterwards. In both, one disk that turns up holds a valid record against the live history. Rule 8's two
conditions close one each. Where a majority holds the old history and does not serve it, no node can tell a put-back from several old disks, so the shard waits and the command asks for `--from`.

**The command halts first.** After a put-back the shards may be serving, and a position that was chosen beside running appends would give some up. A halt lapses after 60 s, which is
no more than a restart, so a command that dies stops nothing for good.

**A silent member must be named** if only a minority of the disks are lost. Before, that took a second vouch, which also kept a loss that was meant for one shard from spreading to
its nodes' other shards. The second vouch still works, as another way to say it.

**A recall is only a change of members now.** The best copy may be a former member's, and only voters can lead, so the directory's old order is still what makes it one. It no longer lets
anybody elect: a log from before the settled generation stands only under a record. The emptied members are seated beside it, so the first event is on a majority of the usual size.

## The model

`RecoveryModel` searches every order of recoveries that may die half-way, lost disks, disks that turn up, restarts and vouches. It is apart from `RestartModel`, and takes from it what happens
within a history, which rule 3 allows. It was run before the rules were written in the engine.

| Nodes | Recoveries | Disks lost or put back | Restarts | States | Safe |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 0 | 187,489 | yes |
| 3 | 1 | 4 | 1 | 321,223 | yes |
| 5 | 1 | 2 | 0 | 98,838 | yes |

Each of its seven conditions, left out, gives a counterexample. That for "no majority still holds this one" needs more than two disks. Rule 10 gave none, since it matters only once a majority of the disks
are bad. It stays, because it then turns a silent loss into a wait. The model takes a poll's answers as of one instant, and has no moves, trims or directory. The simulator has those.

## Level 3

A cluster needs every node and its directory to raise its level, so one that needs a recovery often cannot.

| Option | Verdict |
|---|---|
| Refuse below level 4 | The cluster could then never be recovered by this release. |
| Keep the old rules below level 4 | It keeps the loss, and all the code. |
| Let the record be its own gate | Chosen. An emptied node does not know the level in any case. |

This is the one exception to the rule that a new format waits for its level, and it ends the way back, which the command says. Nothing new is sent or stored until an operator signs a record. The command refuses while a node that would take part runs the release before. A node that stores a record raises its folder's format, so
that release refuses the folder by name. One that was away and still runs it hears nothing of the new history, and is not heard.

A term that leapt in an earlier release's recovery is now only a large number. That recovery has no name, and neither has a put-back with no command. For those, `LogAudit` and the check of a base's descent remain.
Below level 4 a voter still grants a leap to a vouched candidate, so that a plain vouch works in the middle of a roll.

## The directory

Every node has a copy of the directory, which travels as deltas, outside rule 3. So a node that was away may have entries that were given up. It cuts its copy back and restarts (`DirectoryRewind`).

Rule 4's majority is counted by the directory's placement, and a recovered directory may have lost a move. A model tester so had one shard served by both sides of that move. Three changes followed.
The command first applies the orders that only the archive has, so with an archive hardly any is lost. While the directory may lack orders, [nothing is recovered](bugs/lost-move-is-served-twice.md) if the silent nodes are enough to serve a shard.
And a replica on the far side of a lost move is set aside (`LostMoves`).

## Events that no poll reaches

The rule is that a recovery deletes no acknowledged event that a node holds, and leaves none out of reach, without a copy in `set-aside/`. Rule 9 covered only replicas that are still members. Two cases escaped it.

**A former replica.** A node that returned after its shard had moved deleted its copy as soon as it heard a new member lead. It must learn the shard's history first, and below level 4 it may send no new message until a record exists.

| Option | Verdict |
|---|---|
| Set aside every replica that missed its move | An ordinary move past a stopped node would fill that node's disk. |
| Put the history in the directory's report of the move | A new record needs level 4, and a recovery works at level 3. |
| Always ask the leader | The release before never answers, so no disk would be freed during a roll. |
| The leader tells former members unasked | Silence would have to mean "no recovery", so a lost message would lose events. |
| The heartbeat that says "I lead" also says "I know of a recovery", and only then is the leader asked | Chosen. The flag is a repeat of the last shard led, which the release before reads as the same set. |

A replica that had seen its move begin used to go at once. That was a third hole: it may have seen that in the old history, and then been cut off. So every former replica now waits for the new leader's next heartbeat, and those are 100 ms apart.
A fourth was the copy from before a shard of one or two members grew, which was emptied without waiting for its poll.

**A lost tenant.** Its events stay in the logs under an id that the directory no longer has.

| Option | Verdict |
|---|---|
| Give the new tenant the old id and shards | The nodes that know them may return only after it has been created and written to. The name may also have gone to another customer. |
| `DirectoryRewind` sets aside the tenants that it gives up | A follower takes entries of tenants that it has yet to hear of, and the command's fall-back does not pass through it. |
| Search the logs for entries of no tenant, once in each history of the directory | Chosen (`LostTenants`). It reads each entry's owner from the index, and the log only for those of no tenant. Its cost on a large node has not been measured. |

The search follows the recovery, so the events are out of reach for a moment before they are in a file. Trims and deletions after a move wait for it, and it is noted only at its end, so a crash repeats it.

A token's check value needs the lost tenant's id, which may be on no disk. So a tenant that is younger than a recovery answers any well-formed token that is not its own with `lost_in_restore`. Older tenants still say `bad_token`.

## What the first version missed

The model passed at once. These came from the simulator's random recoveries, from running the manual, and from a model tester on real processes.

| It showed as | Cause | Change |
|---|---|---|
| Emptied founders stopped copying a long log | They were the majority, so nobody could prove a commit, and they ran out of room for uncommitted entries. | A founder with no room commits what it has copied, up to the signed position. |
| A reader skipped events | The chosen log had an uncommitted tail, so the histories parted before the chosen position. | The record also has that log's commit. |
| No order could be given after a put-back | The admin profile knew a later directory. | The command rewrites it, and keeps its retired keys. |
| Nor could one after a put-back to before a node's removal | Profiles keep that node's keys retired, and it had sealed the newest head that was left. | Each control entry of a recovered directory makes a new head, which the members that run then seal. |
| A set of nodes that was away together never rewound | It waited for most of its peers, which were that set. | It also rewinds when its way to the leader is through another history. |
| With that rule alone, the directory never elected after a restart of all | A voter with the longer, given-up copy asked the candidate for its version, and there was no leader to rewind it. | Both rules stay. |
| An old disk held a shard up after a rotation of the authority | A retired authority's record counted for nothing. | It counts on two members' word. |
| A member never joined founders that had lost power at once | They had forgotten the commit. | An entry on a majority is proof too. |
| After two recoveries, a lost cursor got `bad_token`, or could skip events by accepting the loss | The second went on from a log that was put back and had missed the first, and took it to share all its entries with the original. | A recovery shares nothing if a disk in reach or the archive has a put-back's record that the chosen log lacks. With that record lost everywhere, it is as if the command had never run. |
| Two commands at once left a record in the archive that no history named | The later halt overtook the earlier, whose command still archived its record. | A halt keeps other commands out for 15 s. |

The aim was less code, and that was missed. The leap, the accepted loss's states and the repeated vouches are gone. But halting, polling, setting aside and rewinding are new, and do what an operator did by hand, or nobody did.

## A refusal that came from the test's reader

One run of `hawser torture --seconds 50 --seed 1303 --nodes 6 --shards 80 --rate 100 --put-back --faults kill,move,old-disk,pause` gave `lost_in_restore` to a feed reader that began after the recovery.
Nine more passed. So did four whose reader was changed to take 24,407 small pages in all after the recovery, and to try many of their cursors at every node. `FeedsAcrossHistoriesTest` scripts three guesses, and each passed with no change to the engine.

| Guess | Why it does not happen |
|---|---|
| A replica of the old history does not know the cursor's, and calls it lost | It needs a quorum read first, and no majority of its history answers. One that passes that read must say "lost": after a second put-back, no replica will ever know that history. |
| A quorum read passes at a former member, or across a change of history | The change drops the replica, and a dropped replica's answer is replaced by `misrouted`. |
| A page has the new history's entries under the old one's name | A replica answers only once it has committed the entry that seats it, and that entry names the history. |

The guesses looked at the engine, and at the reader as it was by then. A place is called lost in only two ways.

- **It has a hash,** a replica lacks that entry after a quorum read, and the place names another history than that replica's. A page that was asked for with no wait passed a quorum read itself, so that takes a recovery between two pages.
  With a wait, a replica that missed the recovery may serve what it had committed. Its reader has then seen entries that are lost, and is rightly told so.
- **It has no hash,** and is past what the histories surely share. After a put-back that is nothing, so a reader's second page is refused.

The only feed that torture reads after a put-back is the bank's, and until `078df3cc` it paged by bare index. On `d4f85c73` the same command fails with that reader put back, with this very refusal, and passes without it; each ran once.
The first run's build was not recorded, so it is an inference that it had the old reader. It was listed two hours after that commit.

Both refusals had the same words, which hid the difference. A bare index now gets its own. In the simulator's recoveries, a reader pages at random nodes throughout,
and `OneHistory` fails if its cursor is refused while the shard's chain holds it.

## Not chosen

- **The history in the term's high bits.** Eras own those, and a term must rise along a log, so it would be a counter again.
- **The record as a directory order.** The directory may be what is lost, and a put-back rewinds it.
- **Every founder but the source copies afresh.** It needs no rule 9, but drops the second-best copies before the first new one is made.
- **Moving a returning node's whole data folder aside** when its directory has forked. A zone that had been away would then empty a majority of other shards. It drops only the directory's deltas.
