# Going on without a lost member

**Problem.** After a majority has restarted, a shard needs every member's vote. So a power cut that one machine does not survive stopped every
shard, and so did one clean restart followed by the loss of a zone. The only way on was a vouch, which is the operator's word about every disk
that is left.

## No rule covers these without an operator

Members A to E hold a shard, and any two disks may be old. In each pair below the running members have the same disks, memories and messages.

| What happened | What could have happened instead |
|---|---|
| The power failed, and E stayed dead. | A, B and E committed an entry just before. A and B then started from snapshots. E has the only copy. |
| E stopped cleanly and started again, and A and B were lost before they had seated it. | A snapshot of E was made while it was stopped. E started, and A, B and E committed an entry. E then started from the snapshot. A and B have the only copies. |

A rule that goes on in the left column loses an acknowledged entry in the right one. No timer helps, since the silent members may only be cut off.

## The rule

`hawser node lost N` signs that the node's disk is gone, once for each running process.

1. A quorum takes a lost member as present, with an empty disk. So all the others must answer, and a majority must have kept their disks.
2. A statement names one boot, is taken once, and stays in memory. A replica drops it when it restarts, hears the member, sees it seated again or finishes a move.
3. Each voter passes on what it was told. An election goes without a member only if a majority that kept their disks were told. A candidate that was not
   counts only the statements that rule 2 would have let it keep.
   It vacates the member's seat. Its term commits without the member only while the seats are as the election left them.
4. A member that [stood aside](standing-aside.md) votes as an empty disk for any log that has not reached its fence.

## Why it is safe

The statement does nothing that a second process of that node with an empty disk could not do: vote for any log, and stand aside.
P8 already allows such a process while the first runs on. So the node is one of the minority of bad disks, even if the operator is wrong and it is only cut off.

Once the node is seated again it must stop counting as bad, although some replicas still have the statement. If a majority that counts committed the new seat, it is on three of the other four disks.
One of those is good, and refuses the older logs. Otherwise the seat is in the first entry of a term that everyone elected, and each good member holds that entry or has its fence.
If none of them holds it, they and the lost member are a majority of empty disks by rule 4, and nobody is elected.

That does not cover a node that was wrongly declared lost, and is then vouched for or made a founder of a recovery. It can then help to commit its own seat. So the manual
counts a returning node among the bad disks until every member has caught up.

## Why the statement is not stored

At first the leader repeated the statement in every control entry, so that it outlasted restarts. A model tester broke that with three members. C is declared lost. A and B are lost too, C returns, and a recovery goes on
from C and an emptied B. Then both stop, and A and B start on the disks that were given up. They elected in the old history, and C later yielded to them. Those disks are exactly as after a plain blackout, so nothing stored can tell the two apart.

A recovery restarts a majority of the replicas, and so one of any majority that was told before it. Each part of rules 2 and 3 closes one form of the loss, and `LostMembersTest` has all three.

| While its disk is given up, A | The old history goes on, unless |
|---|---|
| is stopped | the statement ends at a restart |
| runs on, cut off | a majority must have been told, and not only the candidate |
| is frozen as the leader | the term stops doing without C once it seats the old B |

The price is a second command after the next outage. With two of five members lost, or one of three, that is the restart of any one node. Nor does it help any longer to declare a loss ahead of a blackout.
A statement that is given *after* a recovery, to a majority of given-up disks, still revives their history, as a vouch for them does.
So while the command waits, it tells a node that answers late, after the same checks as at first, but never tells a node twice.

At first the candidate needed a statement of its own. A node that was frozen while the command ran, and had the longest log, then kept its shard down: it refused the others, and could not win.
Neither model had that condition, so it went. Votes now carry the statements, each with the seat that it is about, and the candidate keeps none beyond its campaign.
Such a node also had no reason to stand while a member was silent, so it now does once it has turned down a restarted candidate. Where all that are left are needed for a majority, each must still be told.

## Two automatic rules that were not built

Both stay in `RestartModel` as searches that must fail. The traces are the model's, for members A to C and one bad disk, with the steps that do not matter left out.

**A mark of a clean stop.** A node that stops cleanly leaves a random mark on its disk and with its peers, and keeps its seat if it returns with that mark.

1. A stops cleanly. Its machine is copied, mark and all.
2. A starts, and commits an entry with C.
3. The copy starts, and has the mark too. It and B are a majority that lacks the entry, and prove a stale read.

Asking peers to use the mark up does not help with five members. If A and B are enough to confirm E's mark, and C and D are too, each pair can confirm one copy.
At most one of E's two neighbouring zones could be covered. `LostMembersTest.aCopyMadeDuringACleanStopLooksLikeTheDiskItself` has that state.

**Excluding a silent member.** While the shard serves, it commits that a silent member has no seat. The others may then elect without it.

| Version | Result |
|---|---|
| The exclusion counts once it is appended. | Unsafe |
| It counts once it is committed. | Unsafe |
| Also, a vouch for the member is ignored while it is excluded. | Unsafe, by the first trace below |
| Also, the member is never vouched for. | Unsafe, by the second trace, which took 15.6 million states |
| Also, no election gives it back an id that it had before. | Safe in two searches, of 0.9 and 20.3 million states |

1. A and B commit C's exclusion. C returns and is vouched for. A appends C's new seat, and A and C commit it. An old copy of A then elects B without C.
2. A and B commit C's exclusion, which C never hears of. Everyone elects A, whose first entry seats C under its old id, so C counts at once. Meanwhile B and an old copy of A have elected B and committed. A and C prove a stale read.

So a safe version seems to exist, but it only exchanges one outage for another. If the others may elect without E, then A, B and E must not be able to commit. When E returns from a long
partition just as a zone fails, three sound members that never restarted would take no writes, and no vouch would help. Today they go on by themselves.

## Other options

These were ruled out on paper.

| | Why not |
|---|---|
| The survivors also refuse the lost node's keys, durably | Safety does not need it, and an old disk would forget it. A zone that came back would have to be enrolled and copied again. `node remove` retires the keys. |
| The candidate compares its peers' boots with a list in the statement | It learns those from heartbeats, which may be from another process than the vote. |
| The statement is a directory record | The directory is down in the same outage. |
| A new field in the ballot or the configuration | Java clients of earlier releases decode the directory's control entries when it moves, as it does when the node is replaced. So the statement is encoded as a blank vote. |

## The model and the simulator

In `RestartModel` a node is declared lost at any moment, truly or not. It allows more than the product does: every process keeps the statement for ever, and a leader may vacate the seat within its term. The bad disk whose place it takes may start once the node has recovered under a new id.

| Members | Starts from | Lost | Bad disks | Elections | More restarts | Changes of seat | Vouches | States, all safe |
|---|---|---|---|---|---|---|---|---|
| 3 | a blackout | 1 | 1 | 3 | 0 | 0 | 0 | 15,801,478 |
| 3 | a blackout | 1 | 1 | 2 | 0 | 1 | 1 | 10,219,295 |
| 3 | a running shard | 1 | 1 | 2 | 1 | 1 | 1 | 12,033,208 |
| 3 | a running shard | 1 | 1 | 1 | 1 | 2 | 0 | 321,835 |
| 5 | a blackout | 1 | 2 | 1 | 0 | 0 | 0 | 441,740 |
| 5 | a blackout | 2 | 2 | 1 | 0 | 0 | 0 | 826,683 |

It finds a violation without rule 4, and another if a new seat does not end the statement. Five members with two elections were not searched to the end.
`RecoveryModel` checks that no statement from before a recovery helps to undo it, however many disks are bad. It finds the loss if a restart keeps the statement, and also if one voter's memory is enough.
Neither model has moves or trims. The simulator's scripts have those, and catch the planted `lost-member-*` bugs.

## What it gains

These figures are from the first version, which stored the statement. Five nodes shared four cores of a busy machine. Each figure is one run, from the start of the command, with its JVM, until every shard took writes.

| Outage | Shards | `node lost` took |
|---|---|---|
| One restart, and a lost zone | 32 | 1.8 s |
| A power cut, and one dead machine | 32 | 2.3 s |
| The same | 4,096 | 11.3 s |

A vacant seat turns off the shortcut by which a replica counts a block's acks. At 2,000 appends a second, four nodes used 2.30 to 2.35 cores before the command and 2.07 to 2.26 after it, so no cost showed there.
