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
