# A purge's progress as committed records

One model wrote a design, and a second tried it on paper against the text of every G script. This is the corrected one.

## The problem

A purge kept its state in unsigned names (`begun/`, `done/`, `gone-*/`). A reader could prove that a mark named a certified swept base, but not that a purge wrote it. No mark fenced a writer.

## The records, at level 5

`PurgeRecord` is a ruling: an entry of the shard's log that an admin's key signs and a majority approves. `Rulings` keeps the furthest of each stage, so every later base and replica has them.
Each names its era and its history, and no member approves it in another.

| Stage | Says | Who goes by it |
|---|---|---|
| begun | Objects of the volumes through this swept base may be deleted. | Repairs, recoveries and restores, and earlier purges, which it ends |
| gone | The removals through that base have left every node and this place. It has the digest of a *manifest*, an object that lists what the purge has left. | `erasure list`, and the next purge |

A place is the archive's URL, with the index of the order that set it. A move is open until `archive set --done`, and no member approves `gone` meanwhile.

## One sequence

`Purge` runs it, for the command and for the simulator.

1. A shard's first purge commits `begun` through entry 0. Every later base then shows that no mark counts by itself.
2. Sweep, and have the nodes wipe.
3. Every node ends the uploads and reads that it has under way. List the store, cut a volume, and settle every refusal.
4. Commit `begun`, and archive it. A mark under `begun/` points at the base that has it, and proves nothing.
5. Delete and rewrite. A silent node does not stop this, but stops step 7.
6. Every node ends its work again, and drops its caches. Look afresh, with and without versions, and fetch each deleted name. What is not accounted for is named.
7. Commit `gone`, and archive it.

## What failed on paper

| In the first design | Why | Correction |
|---|---|---|
| The nodes' fence came after the listing. | A paused leader's upload lands between the two. It is then neither listed nor provably abandoned. | The fence comes first. |
| Each purge had an id, and ended the one before. | With a timer that is quicker than a purge, none would ever finish. | Records are facts that only rise. Only a purge of later removals ends another. |
| A record belonged to a history by being in it. | A command that is paused across a recovery commits its old plan in the new history, and deletes heads which that needs. | The record names the history, and its base must follow the plan's. |
| Old marks counted for bases from before level 5. | No base said so, and an old command can still purge at level 5. | Step 1. An old command cannot read the bases that follow it. |
| Readers found `begun` in certified bases. | A longer lost history hides the newest, and reading all bases is slow. | They read the newest base, and those that marks point at. |
| A later purge took every name that the earlier could write. | That is up to 256 names for each object, for ever. An empty object could also replace the only edition, on a server that ignores `If-None-Match`. | A purge claims a name, then asks the log whether it is overtaken, and then uploads. The later one fills only claimed names, and only under an edition of its own. |
| The purge went by the newest sweep. | Another purge may have swept further than the nodes have wiped. | It goes by the sweep that it waited for. |
| The record named the lost bases, so that members could check holds. | They cannot read them without the store. | The command asks for holds before `begun`, and again just before it deletes. |
| Step 6 would find a half-written volume in S3. | Only the folder store knew such a name. | Every store does. |

## The scripts

| Scripts | Ended by |
|---|---|
| G1, G2 | The records |
| G3, spool and `filters` | Step 6, and each wipe, so that a node which purges itself clears them too |
| G4, paused leader | Step 3 |
| G4, older edition put back | The manifest, and [a look at the store for each list](bugs/g4-an-object-comes-back-after-gone.md) |
| G4, purge during a move | `archive set --done` |
| G4, overtaken purge | Claims |
| G4, short listing and half-written volume | Step 6 |
| G5, another shard's lost history | The purge also visits each shard that was recovered or restored since it last looked. |
| G9 | The shredder is guarded, a page at a time. A store that answers 501 to a listing of versions has none. |
| G3's `occurred_at`; G5's lost tenant in a live history | Other mechanisms |

Below level 5 the command refuses, and nothing is listed as gone.

## Limits

- A request that a node has sent whole and then given up can still land in a bucket afterwards. The list then says `hidden`, and the next purge deletes it.
- A purge does not hear from a removed node. That ends its upload by itself, once it has been paused for 5 s or finds that it no longer leads.
- A forged mark counts for a base that an earlier release swept, until the shard's first purge at level 5. That release's purge left only that mark before it deleted, so the two stores are the same, byte for byte. Believing it stops repairs and recoveries from before the sweep. Doubting it could bring purged events back.
- An object that the purge does not know, under a shard's folders, keeps its removals from being gone until it is deleted. Nothing can show that it holds no removed event, or that it is nobody's only copy.
- In a folder, an overtaken purge writes a hidden file before it finds its name taken. If it is killed just then, that stays until the next purge.
