# A purge's progress as committed records

A design, not built. No second reader has tried it yet. The G4, G5 and G10 rows below were tried against the finds' descriptions, and not against their scripts' text.

## The problem

A purge keeps its state in unsigned names (`begun/`, `done/`, `gone-*/`). `LastPurge` proves that a mark names a certified swept base, but not that a purge wrote it. A store can also lose a mark, and no mark fences a writer.

## The records, at level 5

Both are entries of the shard's log, ordered by an admin. They are folded into `Rulings`, so every later base and replica has the newest of each. They belong to one history because they are in it.

| Record | Fields | The shard takes it only if |
|---|---|---|
| `PurgeBegun` | a random id, the swept base's digest, the place with the directory version that set it, the lost bases to drop | that base's certificate is committed, the place is current, and no hold covers what is dropped. It ends any earlier purge. |
| `PurgeGone` | that id, the directory version whose nodes answered, the digest of a manifest | its purge is still the newest, and the place is the same. |

The manifest is an object that gives the one edition that stands for each replaced original. It takes the place of `done/`.

## One sequence

A state machine in `archive.purge`, over an interface that the command and the simulator each implement.

1. Sweep, and have the nodes wipe. List the store, and settle every refusal.
2. Commit `PurgeBegun`, and archive it. That volume is the one that the purge already cuts.
3. Every node says that it has applied the record or holds nothing of the shard, and that no upload or rebuild from before it is under way.
4. Delete and rewrite. A silent node does not stop this step, but stops the next ones.
5. Every node clears each file on one list of its files. A test fails on a file that is not listed.
6. Look afresh. List with and without versions, and fetch each deleted name. Every object is in the chain or the manifest, or is named in the failure.
7. Commit `PurgeGone`, and archive it.

`erasure list` reads the record and the nodes' word, and no longer the store. Recovery, restore and repair find `PurgeBegun` in certified bases, by the tests that `LastPurge` has now.
Old `begun/` marks go on counting through `LastPurge.Search`, for bases from before level 5 only. Old `done/` and `gone-*/` marks are ignored at level 5, so the first purge there checks everything.

## On paper

| Scripts | Outcome |
|---|---|
| G1, G2 | Ended: names decide nothing, and a record is in one history. |
| G3, spool and `filters` | Step 5. A node that purges itself must clear the same list before it raises its word. |
| G3, `occurred_at` | **Not ended.** The sweep must also write the tenants' rows anew. |
| G4, paused leader | Steps 3 and 6. |
| G4, older edition put back | The manifest shows it to the next purge. Until then the list says `gone`. |
| G4, purge during a move | **Only with** an order that ends a move, before which `PurgeGone` is refused. |
| G4, overtaken purge | **In part.** It cannot commit `PurgeGone`, but its upload may land later. So a purge that ended an unfinished one must first take the names that the other could still write, since objects cannot be replaced. |
| G4, short listing | Step 6. |
| G4, half-written volume in S3 | **Only if** the store lists what is left of it. |
| G5 | **Not ended.** Step 1 must visit every shard that has had a recovery, and a deletion must name a lost tenant's old id. |
| G6, G7, G8, G10 | Other mechanisms. Nothing here makes a node need a mark to catch up. |
| G9 | **Not ended.** `Stores.shredder` must go through `GuardedStore` a page at a time, and `archive set` must try a listing of versions. |

A hold that is committed after `PurgeBegun` cannot save a lost history that the record drops, so `hold add` should say so.
