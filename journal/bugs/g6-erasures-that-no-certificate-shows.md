# G6: a recovery missed erasures that no certificate past its copy showed

- **Found by.** Model testers of the first fix, and the simulator (seed 731081 of `--erase --recover`).
- **How it showed.** The command exited with 0, and the erased stream read again, in four cases.
  1. The store had lost every certificate since, or its last two bases.
  2. The newest certificate was damaged, and the copies had certified a longer volume.
  3. The copies had served by `--without-archive`, and were longer than the archive.
  4. A recovery stalled before it had made its kept erasures, and a second one went on from its history.
- **Cause.** The search went only by certificates past the copy's commit, and took every replaced history for settled.
- **Fix.** The copy's holder lists every base and chain (`UnkeptErasures`), and names each erasure that its own log lacks and the recovery does not keep. The command then refuses.
  That also covers certificates of retired keys, which had their own rule. A history with only control entries and removals has served nobody, so it gives up no erasure (`ChosenLog`).
- **Rejected.** Making those erasures again unasked. Anyone can forge an uncertified base, and a stream that the copies have passed may have been written or held since.
- **Tests.** `KeptErasuresTest`, `PutBackOrdersTest.soAreErasures`. Planted as `unproved-erasure-goes-unseen`, `unserved-history-drops-erasures` and `served-history-erases-again`.
- **What a model tester broke.** One erasure that could not be read ended the search, so a restore past it kept none of the sound ones, and named only ten. Each is now read by itself, and a restore names all (`oneThatCannotBeReadIsADoubtAndHidesNoOther`).
- **A false refusal.** After a purge that only dropped a history, its missing bases passed for lost ones (`DroppedHistoryTest`). A run of 60 seeds that printed each doubt showed it. The seeds' operator goes on past doubts, so they do not check for false ones.
- **Cost.** The holder lists the shard's objects and reads every base, while the shard is down. That grows with the archive, and was not timed. A holder that cannot read the store stops the command.
  So does an erasure that was uploaded and never acknowledged.
- **Left, with an expected failure** (`oneOfWhichTheStoreHasLostEverythingIsMissed`). The store has lost the erasure's chain, and every base and certificate from then on.
  Take a second run in which nobody erased, and the leader died while it uploaded a volume. The disks that are left are the same, and the directory records no erasure. The store differs at most in tables that no base names, which can be lost as well.
  A recovery must go on in the second run, so it goes on in the first. Only a copy of each erasure outside both the shard and the store would help.
