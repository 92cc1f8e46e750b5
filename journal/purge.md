# A purge replaces objects by editions that prove themselves

## The problem

[A removal](removals.md) hides events, but their bytes stay in the archive. That is a tree of hashes under a majority's certificate, its objects cannot be replaced, and after a trim it is the only copy.
Removed events share pages and objects with events that must stay. Each stream's head also holds a real event id, and every base that ever listed that head still has its own copy.

## Bodies

The options were compared by argument, and only the last was built.

| Option | Verdict |
|---|---|
| A majority certifies a base that points at rewritten volumes. | Index rows must override older ones, three signers fetch every rewritten volume, and nothing can go until every replica has the new base. Two purges need a lock. |
| Overwrite the object under its name. | A failed upload destroys the only copy, and buckets could no longer forbid replacing. |
| **Write an *edition* under a name that follows from the original's, and then delete the original.** | Chosen. A stub has its entry's hash, so the chain proves every entry of an edition, and a committed removal proves that a body may be missing. No base changes. |

Editions are numbered by how far their removals reach. A purge deletes only what is numbered below an edition that it has itself stored, fetched and proved, so the highest sound one always stays.

A reader pays for this. It learns of an edition by missing the original, and then lists and fetches. It needs the chain for each entry of a changed page.

No hash covers a stub's keys of ids or its size. The certified index still says that an id was used, so a store that forges them cannot have an event written twice. But it can make a late retry of a purged event
fail, or get the version of another event in the same entry, and it can change the usage of purged events from before level 4.

## Ids in heads

| Option | Verdict |
|---|---|
| Keep no real id. | Rising ids need no archive only because they can be compared with it, and released archives have it anyway. |
| Write all heads anew with each volume that has a removal. | Under a retention that is nearly every volume, at about 100 bytes for each of the shard's streams. |
| **Write them anew when a purge asks.** | Chosen, and called a *sweep*. A base says how far it is swept, and its signers make the same bytes. The purge then deletes all earlier heads. |

A head now records which entry has its greatest id. Without that, every stream under a retention would have lost its id at the first sweep, and needed the archive's filters for each append.

No restore can start from a base before a purge, since its heads are gone. That also keeps a restore from meeting stubs without their removal. And the tables of those volumes can no longer be made again from the events.

## Abandoned uploads

A leader that fails leaves objects that no base names, and they look just like an upload under way. Going by age would rest on the store's clock. So the purge lists first, and then has the leader cut one more volume.
Whatever was listed is then in that base's chain, or never can be. The price is a small volume for each purge of a shard.

Volumes that a recovery or a restore gave up may be someone's only copy, and an expiry's index means nothing in their history. So they go whole or not at all, and only on request.

## What went wrong

- The first try let a stub decode wherever an entry does, so members could have certified a volume that withheld events. Now only the archive's and the exports' readers take one.
- A purge that was paused, and overtaken by another, wrote its older edition after the other had finished. That brought back events which had been called gone. A test that runs a second purge before each write of the first found it.
  A look for a later purge before each upload left a gap, which [claims](purge-records.md) have closed.
- Editions were first found one after another. By calculation, a stream in a hundred purged volumes would have run out of time on a store that takes 30 ms. They are now listed and fetched together.
- A purge skipped whatever an earlier one had covered, and so missed an original that had been put back from a backup. Its manifest now names the editions that stand.
- SeaweedFS goes on listing a key that has only a delete marker, so those are deleted too.

## What it costs

Three nodes and a folder on ten busy cores of one machine. One shard had 553 MiB of 2 KB events, of ten equal tenants, none of it trimmed. Each row is one run of the whole command, under 500 appends a second, of which none failed.

| Purge | Seconds | Objects rewritten | Editions written |
|---|---|---|---|
| One stream of a hundred, spread over all volumes; with the nodes' first trim | 18.6 | 70 | 51 MiB |
| Then a whole tenant | 8.6 | 72 | 2 MiB |
| Nothing new, and no load | 1.7 | 0 | |

So erasing one long-lived stream rewrites nearly all of its tenant's data, and erasures are best purged many at a time.

Nothing was measured on a distant store or an old shard. A purge lists all of a shard's objects, and fetches its bases one after another, whether or not there is anything new.
That is half an hour for 60,000 volumes at 30 ms. A mark could let it stop at the last purge's base when the new removals reach no further back.
