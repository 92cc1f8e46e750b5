# A store that hung got appends refused

- **Found by.** A model tester, whose part was the core. [The pacing of appends](n5-archiving-falls-behind.md) had brought it in.
- **How it showed.** With 256 MiB of `local-retention` and 6 MB a second, 1,808 appends were refused as `overloaded` from 10 to 20 s after the store hung. The alarm asked for more cores.
- **Cause.** The pace took the archive to be working until a call had failed, which takes 30 s in a hang, or until 20 s had passed without a volume. The slack ran out before either.
- **Fix.** The pace begins only on evidence that the archive works and is too slow: past the slack, the backlog must grow from one volume to a later one. A hang leaves no volume, and the backlog shrinks after it.
- **Test.** `ArchivePaceTest.norDoesAStoreThatHangs`; planted as `a-hang-slows-appends`.
- **Cost.** The pace begins at least two volumes later. One that has begun still goes on for 20 s into a hang.
