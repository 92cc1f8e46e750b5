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
  | is the same as the newest save, which the node has | Storing it again changes only the version. |

- **Rejected.** Never seeking a save's id in the archive. A late try of a trimmed save would then undo a reset, and the replay would be skipped.
- **Left.** A save with no expected version still needs the store, if its id does not rise, when its cursor is behind the trim (its reader then needs the store too), or is
  of one stream on another of the tenant's shards. So does any save whose predecessor is trimmed, since it is checked against that.
- **Tests.** `SavesInAnOutageTest`: three failed before, and the fourth guards the reset. `save-skips-the-archive` is planted.
- **Cost.** A repeat of a trimmed save that equals the newest is stored again, with a new version.

## Listings

- **How it showed.** With 150,000 cold streams and a store at 100 ms a call, `stream list` ran out of time at every try. An atomic append to 100 of them took 9.9 s.
- **Cause.** Heads lie in hash order, and were fetched one by one, with no look at the time.
- **Fix.** `History.heads` fetches 128 together, and a listing ends with what it has once the archive has been slow. An atomic append fetches its heads together too.
  Names are taken a leaf at a time: in a small cache, each name had cost a descent.
- **Test.** `ColdStreamsTest.aSlowStoreIsAskedForManyAtOnce`, whose listing made 1,591 calls before. Its atomic append passed before as well.
