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

  Any other save is sought in the archive's filters, as a random id is. Those were fetched only when first needed, which was too late in an outage. A leader that has seen a position's ids
  fall now fetches them after each trim (`SaveFilters`).

- **What failed.** At first a save that changed nothing skipped the archive always. A second tester had a repeat of a trimmed save stored again beside a healthy store, where it undid a reset that was in flight.
  Next it skipped the archive only in an outage, and was tied to the version that it equalled. That still stored a repeat twice, and is gone.
- **Rejected.** Answering an unchanged save without storing it: its id would not be kept, so a late try could undo a reset. Also, never seeking a save's id in the archive. A late try of a trimmed save would then undo a reset, and the replay would be skipped.
- **Left.** A save with no expected version, an id that does not rise and a cursor that is not past the trim is refused in an outage if the leader is new, or a filter errs, as one in a few hundred does.
  No fix can end that: to tell every new id from all trimmed ones, a node would have to keep them all. A save whose predecessor is trimmed is checked against that, and so needs the store as a read of the position does.
- **Tests.** `SavesInAnOutageTest`, in which one is an expected failure for what is left. `save-skips-the-archive` and `saves-filters-come-late` are planted.
- **Cost.** A few reads of the store after each trim, for each of up to 1,024 such positions of a shard. In an outage, a save that changes nothing can now be refused like any other.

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
