# A recovery stores an append that was refused for certain

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** A leader died with an append in its log. A rival took the version, and the retry got `version_conflict`. The other disks were then lost, and the recovery from the old leader's stored the refused append.
- **Cause.** A recovery keeps all of the best copy, also what that copy did not know to be committed.
- **Why it is open.** That disk has the same bytes if the other members had acknowledged the append just before all three stopped. Dropping the tail would then lose an acknowledged event that a disk still has,
  and a restarted replica knows of less than was committed. The disks that could tell are the lost ones. An archive that has a later volume can, and the command already says that a restore keeps more.
- **A second reader** found that this shows only that no rule keeps both promises. Keeping the tail is a choice: setting it aside would keep the refusal true and destroy nothing, but take acknowledged events out of the log.
  A surviving replica with an entry of a later term is the better copy, so it is chosen and the tail is set aside. One that only voted in a later term shows nothing, since the winner may have had the tail.
- **A third look** found no rule that is better for the user. The refusal cannot be made less certain, since the leader that gives it knows nothing of the dead one's tail. The commit that a disk knows of trails its acknowledgements,
  so cutting there would take the last acknowledged appends out of the log in nearly every recovery under load, to spare a rare refused one. Only an archived volume of a later term proves a tail overruled.
  Using that needs a founder that cuts its own log at its commit: today a log that is longer than the recovery keeps is set aside whole. That is not built.
- **What was done.** The command names the shards with such a tail, and the manual says what follows. That is no fix, and the note has no test.
- **Test.** `OverruledTailTest`, an expected failure.
