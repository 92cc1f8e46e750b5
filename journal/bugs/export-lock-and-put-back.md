# An export gave up its lock early, and never got past a put-back

- **Found by.** A model, by reading the code. Its test then showed it.
- **How it showed.** Another export could lock `FILE.partial` between its close and its rename, and so truncate a finished export. A file
  that appeared at `--out` meanwhile was overwritten. After a put-back, an interrupted export failed after 30 s with "run the command
  again", for ever.
- **Cause.** The rename came after the close, and `--out` was looked at only at the start. A replica says `behind` of an entry that it
  lacks, also when the shard has lost it.
- **Fix.** The rename is under the lock, `--out` is looked at once the lock is held and again before the rename, and the folder is synced.
  Before a resumption a replica of each shard proves its end, and is then asked for the checkpoint's entry. If it lacks that, the export
  starts again.
- **Test.** The three tests of exports in `UnevenWorkTest`.
- **Cost.** Two calls for each shard when an export resumes.
