# Removals and holds are approved before they are proposed

Erasing a stream, deleting a tenant and expiry are one kind of entry, a *removal*. This entry is about who may make one.
[The purge](purge.md) then takes the bytes away, and [Formats](../docs/reference/formats.md#rulings) has the encodings.

## The problem

A removal destroys data on purpose. One member may lie, so the leader's word cannot be enough. A hold that has been acknowledged must stop
every later removal. And a shard may see a million erased streams, which must cost its appends nothing.

## Who judges an order

These options were compared by argument. None was measured.

| Option | Verdict |
|---|---|
| The entry carries the signed order, and each follower checks it against its directory. | This was the first plan. But a key can be revoked after its order was proposed. Followers would then refuse an entry that the leader cannot take back, or that has already committed. |
| The same, but a revoked key still counts. | A lying leader could use a revoked key for ever, or replay an order that was once refused under a hold. Retention would also need a second mechanism, for clocks. |
| Every removal commits, and has no effect if a hold precedes it. | A committed removal would no longer prove that a body may be missing. |
| **A majority seals the removal first, and followers check only the seals.** | Chosen. Rights, clocks and holds are judged once. The rule for taking the entry depends only on the log. It costs a round trip and a signature at each member. |

A lying leader could gather approvals, let a hold commit, and use them afterwards. So an approval names the shard's newest control entry, and is void after
the next. A hold may be acknowledged only once a control entry after it has committed. Every replica already knows its newest control entry through restarts,
truncations and trims, so consensus needs no new state.

## What a replica keeps

An erased stream is a head in the index, with a version that no event has and the index of the removal. An append reads its stream's head anyway. Holds in
force, deleted tenants and the furthest expiry of each prefix are one small value in memory (`Rulings`), which the manifest and each base store.
It grows with a shard's deleted tenants and retentions, and not with its erased streams. A base holds 4 MiB, and one that was larger would stop the shard's
archive for good. So the directory counts each shard's rules, and refuses an order that would take them past 2 MiB.

## Orders

A deletion, a retention and a hold are the authority's orders in the directory. Each second a leader compares them with its shard's log, and proposes what is
missing (`Enforcer`). So no command has to survive, and a shard that has lost a hold gets it again. A hold counts if either the directory or the shard has it.
A shard releases one only if the directory records that very hold as released.

There can be millions of erasures, so they stay out of the directory. The caller's key signs each, and every member checks that signature. A pass would not do,
since the leader holds it and could use it for any stream. An order is good for ten minutes. We had planned to bind it to the last release of a hold as well.
But a client cannot prove that point without another round trip, and all that a liar gains is to carry out, within ten minutes, what the caller asked for.

A member first proves that its directory is current, so a revoked key or a cleared retention stops at once. The price is that removals need the directory's
majority, which appends do not.

A put-back can lose a hold from both the directory and the shard. A retention would then remove the held events within a second of the recovery, before anyone
could place the hold again. A pause of an hour or a day would only make that less likely. So a restore or a recovery of the directory pauses expiry, with an alarm, until
`retention resume`. An erasure is not paused, since somebody asks for each.

## The age of an event

| Option | Verdict |
|---|---|
| The entry's time | One leader that believes it is 2001 makes its events expire at once. |
| The greatest time so far in the log | It bounds the commit from below, and safety needs a bound from above. |
| Each member records its own clock beside its log | This was the plan. But a new member has no such records, so after moves no majority could approve anything for a whole age. |
| A cosigned time in each base | Members would have to search the archive for each approval, and short ages would need a volume a second. |
| **An entry that a majority approves: "this index was committed by this time"** | Chosen. It uses the round that exists, and moves, restores and recoveries carry it with the log. |

A shard makes such a *time mark* each hour in which it had events, even with no retention, so that a later one finds the age of old events. Under a short
retention it makes one every 32nd of the age, and at most one a second. Marks are thinned to a 32nd of their age, which leaves fewer than 450 after ten years.
Events from before level 4 have only a leader's word for their time, so they age from the first mark.

A member refuses a mark that is behind its own clock. The leader therefore dates it a second ahead, and doubles that after each failure, up to five minutes.
While a leader's clock is further behind than that, or ten minutes ahead, or the newest mark lies in the future, events age by [a stopwatch](bugs/g10-events-outlive-their-retention.md) instead.

## Measured

Five node processes shared ten cores of a busy machine, with eight shards and a folder for the archive. A script called over HTTPS, for one tenant on four shards. This is one run.

| | |
|---|---|
| One erasure at a time, 200 in all | 40 ms in the median, and 62 ms at most |
| 32 callers for 10 s | 607 erasures a second |
| `hold add` under that load | 8.3 s. All 1,563 erasures that ended after it were refused. |
| Eight events with a retention of 5 s | hidden after 7.2 to 7.9 s |

A node begins at most one read of the directory in a tick, which is the likely cause of the 40 ms. Nothing was tuned.

## What went wrong

- A repeated erasure gave the token of the shard's last entry, which may be another tenant's, and a read refuses such a token. The simulator found it in its first seed.
- A leader whose clock was 20 s ahead expired nothing on a busy shard. Each second it asked for more than the others could yet approve. It now repeats its request until that is granted.
  The first test of this passed without the fix: a clock that steps forward looks like a pause, and the leader had resigned.
- At first a restore did not pause expiry, since `hold add` waits for the archive. A test restored from a copy of the archive that was older than the hold, and the held events expired as the nodes started.
- A shard expired four tenants a second, since it began rounds only on its timer. It now begins the next as one commits, up to about 64 a second for a node.
