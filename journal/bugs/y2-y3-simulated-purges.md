# Y2, Y3: the simulator ran a copy of the purge

- **Found by.** A model that read the tests.
- **How it showed.** Seven seeds of `--erase` ended with an uncaught failure of the store. No seed had removals with recoveries or a moved archive.
- **Cause.** The simulator's copy listed the store outside its own handler, and lacked the command's checks.
- **Fix.** `PurgeCommand` runs the command's `Purge` on a thread that takes turns with the scheduler. Purges overlap, pause and die at any step, and the archive moves under them. `GoneIsGone` searches every file, compressed or not, as the record commits.
  `--erase --recover` erases through recoveries and put-backs, pauses a purge across them, and drops each lost history.
- **What is left.** The simulator takes a base from the leader, where the command checks it as a restore would. Its two places are one store. Cold streams are only in scripts. No seed puts back a disk from before a purge and then loses the majority.
