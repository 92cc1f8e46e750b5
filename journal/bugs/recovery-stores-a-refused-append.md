# A recovery stores an append that was refused for certain

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** A leader died with an append in its log. A rival took the version, and the retry got `version_conflict`. The other disks were then lost, and the recovery from the old leader's stored the refused append.
- **Cause.** A recovery keeps all of the best copy, also what that copy did not know to be committed.
- **Test.** `OverruledTailTest`, an expected failure. It plays both runs below, and checks that the survivor's files have the same bytes.
- **What was done.** The command names the shards with such a tail, and the manual says what follows. That is no fix.

## Why no fix exists

Two things are wanted of a recovery: it keeps each acknowledged event that a surviving disk has, and it stores no append that was refused for certain. No rule gives both.
A second reader, a model, has checked this for an archive that has nothing of the later term.

A shard has members A, B and C. A leads, syncs append X, hears nothing more, and dies. The client retries X at the next leader. B and C then lose their disks, before anything more is archived.

| Run | A's frame with X | The retry gets | The recovery must |
|---|---|---|---|
| 1 | arrives | success | keep X |
| 2 | is lost, and a rival takes the version | `version_conflict` | drop X |

The recovery's inputs are A's disk, the directory and the archive, and all three are the same in both runs. So it is wrong in one.

Nor can the protocol avoid the pair. Some member is the first to store X, and may die before it hears from another. The other two must go on without it, since a minority's crash stops no writes.
If they have X, they cannot drop it, because A may have acknowledged it. If they lack it, they cannot know of it, and a passed version is a certain refusal by promise.
A record of the refusal outside the members would tell the runs apart. But a cluster of three with no archive has no such place, and in a larger one appends must not wait for the directory or the store.

| Considered | Verdict |
|---|---|
| Cut the log at the commit that the disk knows | It fails run 1, which is the common one: a disk's commit trails its acknowledgements, so nearly every recovery under load would lose events. |
| A second survivor with an entry of a later term | It is the better copy, so it is chosen, and the tail is set aside. One that only voted shows nothing. |
| Cut where an archived volume of a later term overrules the tail | The proof does not cover this case, but a cut does not mend it: most of an overruled tail was retried and acknowledged in the later term, and would go with the refused append. A restore keeps exactly what was committed, and the command says when the archive has more. |
