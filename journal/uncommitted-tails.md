# Bounding uncommitted tails

**Problem.** A follower keeps about 250 bytes for each entry that it cannot yet commit. A member that leads could send such
entries to one follower until its heap was full, and so stop that node's other shards too. In `LongTailsTest` a follower
took all 1,500 that it was sent.

## Bounds on one shard's tail, which all fail

These were worked through on paper. The hard case is honest: A, D and E commit a long log, D and E die, and B and C come
back and elect A. Only A holds the backlog. It is of an earlier term, so nothing commits before B and C have all of it. To
B and C, that is the same as a leader that invents entries of its own earlier term.

| Rule | Why it fails |
|---|---|
| A window beyond the proven commit | In that case nothing can be proved, so the shard stops for good. |
| The same, for entries of the current term only | The liar has itself elected again, and its entries are then of an earlier term. It chooses the last position that its ballot names. |
| A window beyond what a second member attests | In that case there is no second member. |
| Refuse only when a sure majority reports a low commit | B, C and an honest member that missed a commit can be that majority. Letting each new term move the limit mends this, and lets the liar move it with each election. |
| Take the leader's window as proof: entry i + window implies that i committed | That is a commit on one node's word. |

## What we built

No rule can tell the two apart, but an honest backlog that does not fit in the heap never got through either. So the bound
is on memory, for the whole node, and is charged to the sender (`TailBudget`). A liar uses up only its own ration, and the
next leader's entries, which replace its tail, come out of another.

A plain ration deadlocks when many shards each hold part of a backlog: 24 shards with 75 entries each, on a ration of
500, did not come back in the simulator (`sim/plant copy-all-backlogs-at-once`). So the last part of a ration goes to one shard
at a time. That also gets through backlogs whose sum would have filled the heap.

**Wrong first try.** That last part went to whichever shard asked first, and passed a test with eight shards. So did the
plain ration, which is how we noticed that the test was too easy. With 24 it deadlocked too; by reading, B and C finish different
shards, and a commit needs both. All members now choose the lowest waiting shard. A follower that waited also did not
answer its leader, which resigned, so the waiting shards went through up to ten terms. It now acks.

**The price.** One unprovable backlog used to be limited by the heap, and is now limited to a quarter of `memory`, which by
default is an eighth of the heap or less. An alarm says so, and the setting lifts it. A node with 24 MiB of `memory` copied
300,000 entries of 256 shards in 11.0 s, against 8.7 s with no bound (one run each, on a busy machine, with the first try).

**The hot path.** A small append onto a short tail is not counted, so an ordinary entry touches no new object.

The simulator gives every node a ration of about 500 entries, so that its catch-ups meet the limit.

## The leader's own tail

Committed history came to travel in [runs](copying-in-runs.md), which cost a follower 350 bytes for 64 entries. Uncommitted entries still came singly, since a log can be cut only at
a seal. But a member that has filled its ration can be elected, and its followers then need that ration and one entry more. A thief's seed (812000321, at the time) stalled a shard for good in that way.

| Option | Why, or why not |
|---|---|
| A larger ration for entries of earlier terms | Whoever takes the larger tail can be elected with it. |
| Spill single entries too | Their positions would need an index on the disk that can be cut. |
| Join only what is a whole window behind the leader's end | A liar's tail need not be committed however long it is, so the cut is needed anyway. |
| **Join uncommitted entries, and cut a run by replacing it** | Chosen. A tail that fitted any leader singly takes a 45th of that in its followers. |

The follower stores the part that it keeps as one record, so a crash leaves either that or the run. It goes on reporting that part as synced, since its ack may have committed it and a fresh read
relies on that. The same mends an older weakness: a liar that gave one member a run, and the others only its beginning, left that member stuck for good.

The simulator's rule that runs hold only committed entries went. `UncommittedRunsTest` stalls without the change, and catches five planted bugs. Our first version of it passed without the change too, because a
follower takes one more message past its ration, and that held the whole tail.

**Left.** A member still needs 350 bytes for each run, and 250 for each entry over 16 KiB. And if a base ends inside a run that must be cut, the member waits for the next base. That needs a volume that ended
at its size limit, so another follows.
