# J54, J55: two stalls after every node restarts

Both are open, and `RestartAfterLossTest` expects them. Neither loses anything, and `status` or an alarm names the cure. No code was tried.

**A recovery that reached only the archive.** Restarted members find a record that their history does not name. They would find the same if it had taken effect, had acknowledged events that no volume has yet, and they had been put back.
So going on needs evidence that the record is void. The members have it while their processes run: most of the founders were halted, and never got it. They could commit the record's name in a control entry, which a later restart would
find in the log. That needs a format, and a rule that a founder which has sealed it refuses the record. Keeping the knowledge only in memory would move the stall to the next restart.
It cannot be done without a new format: a mark in the store would need a majority's seals, and so a new message. Nor may founders finish the recovery from the archived record, since copies from just before it would found that history twice.

**A disk from before an earlier release's put-back.** That put-back left no record, so both sides claim the original history, and the found disk has the later terms. It may hold the only copy of acknowledged events, or the others may be the old copies.
Any minority of disks may be old, so a majority that agrees could overrule it and set its log aside. That needs a quorum of restarted members without one that is present, which is a change to `Quorum` and its model. That needs no stored format, but a level, since members must agree on it.
