# N3: saves need the store in its outage, and cold streams cannot be listed

**Found by** the model testers of `calls` and `time`, in `66bfdd3c`.

## Saves

- **How it showed.** After one save with a random `Hawser-Request-Id`, or from a fast clock, had been trimmed, every save of that position failed while the store was down.
- **Cause.** An id below a stream's greatest archived one is sought in the archive, and callers choose the ids of saves.
- **Fix.** `PositionSaves.pastTheTrim` spares the search wherever its answer cannot matter:

  | The save | Why |
  |---|---|
  | expects the current version | An earlier try would have raised it. |
  | has a cursor that has seen an entry of this shard, by index and hash, with nothing trimmed after it | An earlier try lies after that entry. |

  A save that is the same as the newest asks the archive for two failure timeouts. With no answer it is stored directly after that newest, where a second copy changes only the version (`UnchangedSave`).

- **What a second tester broke.** At first an unchanged save skipped the archive always, and was not tied to the version that it equalled. A repeat of a trimmed save was stored again beside a healthy store,
  and undid a reset that was in flight. Two tests of `SavesInAnOutageTest` showed both.
- **Rejected.** Answering an unchanged save without storing it: its id would not be kept, so a late try could undo a reset. Also, never seeking a save's id in the archive. A late try of a trimmed save would then undo a reset, and the replay would be skipped.
- **Left.** A save with no expected version still needs the store, if its id does not rise, when its cursor is behind the trim (its reader then needs the store too), or is
  of one stream on another of the tenant's shards. So does any save whose predecessor is trimmed, since it is checked against that.
- **Tests.** `SavesInAnOutageTest`: three failed before, one guards the reset, and one is an expected failure for what is left. `save-skips-the-archive` is planted.
- **Cost.** While the store is down, an unchanged save can wait 1.2 s, and a repeat of a trimmed one is stored again, with a new version. That is an expected failure too.

## Listings

- **How it showed.** With 150,000 cold streams and a store at 100 ms a call, `stream list` ran out of time at every try. An atomic append to 100 of them took 9.9 s.
- **Cause.** Heads lie in hash order, and were fetched one by one, with no look at the time.
- **Fix.** `History.heads` fetches 128 together, and a listing ends with what it has once the archive has been slow. An atomic append and a batch fetch their heads together too:
  a batch to 1,000 cold streams had stored 691 in 5 s, and now stores all in 0.4 s (one run each).
  Names are taken a leaf at a time: in a small cache, each name had cost a descent.
- **Test.** `ColdStreamsTest.aSlowStoreIsAskedForManyAtOnce`, whose listing made 1,591 calls before. `batch-fetches-heads-one-by-one` is planted.

## What an outage still stops (J59)

A node does not hold cold heads, or the ids of trimmed events. Only filters stand for them, and those are sometimes wrong. So calls on cold streams, one in a thousand new streams, and
some ids that do not rise wait for the store. To guess instead would reuse a version or store an event twice. `ColdStreamsTest.inAnOutageAFewNewStreamsCannotBeBegun` is the expected failure.

## What the tenants' salt broke

A model tester, whose part was the clients, found that a current reader's saves failed in an outage again. `History.keepsAllAfter` compared a salted fingerprint with the plain one. It now takes either.
`SavesInAnOutageTest` had made its cursor by hand, and now takes it from a feed.
