# Going on without a lost member

**Problem.** After a majority has restarted, a shard needs every member's vote. So a power cut that one machine does not survive stopped every
shard, and so did one clean restart followed by the loss of a zone. The only way on was a vouch, which is the operator's word about every disk
that is left, and which the next restart undoes.

## No rule covers these without an operator

Members A to E hold a shard, and any two disks may be old. In each pair below the running members have the same disks, memories and messages.

| What happened | What could have happened instead |
|---|---|
| The power failed, and E stayed dead. | A, B and E committed an entry just before. A and B then started from snapshots. E has the only copy. |
| E stopped cleanly and started again, and A and B were lost before they had seated it. | A snapshot of E was made while it was stopped. E started, and A, B and E committed an entry. E then started from the snapshot. A and B have the only copies. |

A rule that goes on in the left column loses an acknowledged entry in the right one. No timer helps, since the silent members may only be cut off.

## The rule

`hawser node lost N` signs that the node's disk is gone.

1. A quorum takes a lost member as present, with an empty disk. So all the others must answer, and a majority must have kept their disks.
2. The leader vacates the member's seat, and repeats the statement in every control entry. A candidate takes it from there, or from the operator.
3. A candidate does not use it for a member that it can hear, or that its log has seated again. Nor does it use the record of a log that lacks a move or a recovery.
4. A member that [stood aside](standing-aside.md) votes as an empty disk for any log that has not reached its fence.

## Why it is safe

The statement does nothing that a second process of that node with an empty disk could not do: vote for any log, and stand aside.
P8 already allows such a process while the first runs on. So the node is one of the minority of bad disks, even if the operator is wrong and it is only cut off.

Once the node is seated again it must stop counting as bad, although some logs still record its loss. If a majority that counts committed the new seat, it is on three of the other four disks.
One of those is good, and refuses the older logs. Otherwise the seat is in the first entry of a term that everyone elected, and each good member holds that entry or has its fence.
If none of them holds it, they and the lost member are a majority of empty disks by rule 4, and nobody is elected.
