# A recovery stores an append that was refused for certain

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** A leader died with an append in its log. A rival took the version, and the retry got `version_conflict`. The other disks were then lost, and the recovery from the old leader's stored the refused append.
- **Cause.** A recovery keeps all of the best copy, also what that copy did not know to be committed.
- **Why it is open.** That disk has the same bytes if the other members had acknowledged the append just before all three stopped. Dropping the tail would then lose an acknowledged event that a disk still has,
  and a restarted replica knows of less than was committed. The disks that could tell are the lost ones. An archive that has a later volume can, and the command already says that a restore keeps more.
- **A second reader** found that this shows only that no rule keeps both promises. Keeping the tail is a choice: setting it aside would keep the refusal true and destroy nothing, but take acknowledged events out of the log.
  Whether another surviving replica's later term rules a tail out was not checked.
- **What was done.** The command names the shards with such a tail, and the manual says what follows. That is no fix, and the note has no test.
- **Test.** `OverruledTailTest`, an expected failure.
