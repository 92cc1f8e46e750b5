# How removed events leave a node's disk

## The problem

A purge may say "gone" only when no file of any node has the bytes. A node keeps all its shards in one log, and a trim only hides entries. A segment is compacted once half of it is dead, which can take days, and
the segment being written never is. The log also holds entries that no index names: runs that a new leader replaced, and whole replicas that have moved away.

## The choices

They were compared by argument.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How bytes leave | An early trim of the whole shard, and then compaction | Stubs in the log | No replica ever takes an entry without its body, so no peer can withhold one. The request can destroy nothing, since it trims only what has been read back. The price is that the shard's other tenants read from the archive sooner. |
| How dead entries are found | By reading every segment | The index; a summary of each segment | The index lacks replaced runs and dropped replicas. A summary would be one more thing to keep on every append, and old folders have none. |
| How the node knows later | One index for each shard in the manifest, which a wipe raises and a copy lowers | A file that records each purge | A move can bring entries from a node that has not been wiped yet, and such a file would go on saying "gone". The manifest and the replay after it already follow the log through crashes, and an old disk brings its own. |
| Who asks a node that was away | Nobody: its base says that it was swept | The next purge | An operator may not know that a disk was put back. |
| Events that a recovery set aside | The purge names the file, and fails | Editing the file | They may be nowhere else, their indexes are of another history, and the node may no longer have the shard's removals. |

## What was missed at first

A replica gives up its log only after [reading its volumes back](read-back-index.md). One that was away during a purge finds the objects deleted, and knows no base that has the removal. So it could neither catch up nor
delete its log. At first it took the base that the purge's mark named, [which anyone could forge](bugs/g1-false-purge-mark-makes-nodes-trim.md). It now reads back under a later certificate.

A tester then put every data folder back to before a purge. The shard could never archive again, since the purge had deleted its base's heads, and an untrimmed log served the purged stream.
A recovery now refuses a copy from before the shard's last purge. The archive always has more than such a copy, so the remedy is a restore.

## Under load

In one run at about `41a3b439`, three nodes with 8 shards took 1,500 appends of 2 KB a second, on ten cores that other work kept full. With 313 MiB in a data folder, a purge of one stream took 78 s, from the command's start to its end.
None of the 194,279 appends failed, and the slowest took 317 ms. No large log has been wiped.

## Limits

- `--without-archive` cannot see a purge, and so skips that refusal. Folders that are all put back may also serve before the command is run.
- A wipe deletes files. What a file system, a snapshot or a drive keeps of deleted blocks is out of reach, and so is freed memory, which includes the buffer of recent writes.
- A leader can copy trimmed entries out of the archive when no base can be proved and the shard has no majority without that member. It cannot do so past a purged entry. Such a shard waits for another member, or for a recovery.
- After its index is rebuilt, a node cannot know what it had wiped. It wipes the purged shards that it hosts again, and the others at the next purge.

## Checks

`TrimTest` cuts the power at random steps of a wipe, and searches the files for each entry that the store calls gone. `WipesTest` does so in the simulator. `GoneTest` searches the files of real nodes and every object version of a real S3 server,
and `StoredClusterTest` those of each released format. The planted bugs are `wipe-spares-dropped-replicas`, `wipe-leaves-old-heads`, `a-copy-stays-gone`, `old-disk-keeps-the-purged` and `old-log-undoes-a-purge`.
