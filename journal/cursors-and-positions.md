# Cursors that know their history, and positions that only move on

## The problem

Trials of 0.1.0 found four ways for a reader to skip or go back without being told.

| Trial | Result |
|---|---|
| Copy the cluster, append 10, keep the cursor, put the copy back, append 20, resume | The page began at the 11th new event. |
| `PUT` a position of `"null"`, or wake a paused `read --position` | The good position was replaced, or moved back. |
| `read --position \| head -1` | The position moved past everything that fitted in the pipe. |
| Restart every node under an `EventSource` | It met one 503 and never came back. |

## What binds a cursor

A cursor was an index for each shard. A token has the whole hash, but a token names one shard, and a cursor up to 4,096,
inside an HTTP header of 64 KiB. Sizes are calculated, for shards of up to eight billion entries.

| Option | Over 4,096 shards | Verdict |
|---|---|---|
| The entry's term | 38 KB | A copy that is put back elects its leaders in the same terms again. |
| One digest of all shards' hashes | 33 KB | Only all shards together can check it, so one dead shard would stop every reader. |
| 64 bits of each hash | 76 KB | Does not fit. |
| **32 bits of each hash** | 55 KB | Each shard checks its own. One wrong history in four billion passes. |

The fingerprint guards against accidents. A reader who forges one deceives only itself. A cursor may stand on a neighbour's
entry, but that entry's hash covers a secret tenant id and a random salt, so its first bytes tell nothing.

The replica compares, and not the client, because it alone will know where a restore cut the log, and so can later answer
`lost_in_restore` in `Reads.scan`. Three cases needed more than the comparison.

- **The log is still shorter than the cursor.** To a follower that looked like a replica that lags, so it waited, and resumed
  once the log had grown. Now the replica waits a moment, then proves itself fresh with a majority, and then refuses. Asking
  the majority at once would cost a round for most polls, since a reader often comes from a replica that is a little ahead.
- **The reader is inside an append.** The cursor names the entry that it is inside, not the last whole one.
- **Pages that were read ahead** never met the reader's cursor at a replica. We first meant to send the reader's newest known
  entry with each guess. That fails: two guesses can both hold that entry and come from different histories. So a page lists
  the fingerprint of every entry at which a reader can stop, and a guess is used only if it lists the reader's.

## Who judges a position

The first design had the client load the position, compare, and save at that version. It needed no change to a node. But a
key may write and not read, and 0.1.0 lets such a key save. So the shard's leader compares, after it has looked for a repeat
of the id, and away from its loop. A plain append to the position's stream meets the same rule. Other appends pay one test of
a prefix.

| A save with no expected version | Verdict |
|---|---|
| Refuse it | Breaks the documented loop. |
| Fence it by the version that this client last saw | HTTP has no such state. |
| **Take it unless it is behind in some shard** | One reader never is, and a stale one always is. |

Naming the version shows that the caller has seen the position, so that form can rewind. Workers that share a feed will want
a fence for each shard, which fits in `PositionSaves`.

A stream's cursor had its stream only in the checksum, so nobody could check it without being told the name. The name is now
in the text. A stream's cursor from 0.1.0 therefore resumes, and is compared when it is the saved one, but cannot itself be
saved: it looks just like another tenant's.

## What "delivered" means in a pipe

A write to a pipe succeeds while `head` is still starting. Waiting until the pipe is empty is not enough either: `head` takes
many lines in one read, and prints one. We thought of waiting a little longer to see whether the reader leaves, which is a
race. The rule that needs no clock: an event that was alone in the pipe, and was taken, counts, and so do all before it,
because the reader came back for more. One at a time costs a wake-up for each event, so only the first 256 and the last of
each page go that way. What a reader takes and then drops, as `cat | head` does, no writer can know.

## Names and version 0

New names `.` and `..` are refused where a stream gets its first event, so old streams still take appends and retries. For
tenants the check is in the command: nodes rebuild the directory by replaying it, so a new rule there would drop an old tenant.

In Java, `ReadOptions` documents a `from` of 0 as the newest event, and is a record with no way to say "not given", so it
stays. HTTP and the command can tell, and give the empty page.

## Event streams

An `EventSource` retries a broken connection or an ended stream, but no status other than 200. So a passing fault is a stream
with one comment. We left out `retry:` and an event of our own, because simple parsers take every field for a message, and
0.1.0 tells readers to stop at `problem`. A 429 stays a 429 for callers that are plainly no `EventSource`.

We tried headless Chromium, behind a proxy that adds the key, while three nodes stopped and one came back 18 s before the
others. With 0.1.0 it got a 503, closed, and missed the next event. Now it reconnected until it had that event, with no repeat.

## Threads

Feeds ran on the common pool, and timed on the JVM's one shared timer. With one pool of the client's own, a slow callback
could still take every thread. So one thread does the feeds' work and never runs the application's code, and callbacks get a
thread each. Closing fires every timer early, which wakes each follower with no list of them to keep.
