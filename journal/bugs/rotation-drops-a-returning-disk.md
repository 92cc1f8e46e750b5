# After a rotation, a returning disk dropped acknowledged events

- **Found by.** A model, by reading, and then in the simulator.
- **How it showed.** Two of three disks were put back and vouched for, and a key was rotated. The third member returned, and deleted the only copy of an acknowledged event, with no file in `set-aside`.
- **Cause.** A replica that hears of a retirement, and whose log a majority then contradicts, took its own entries for a forgery. It cannot tell that from a put-back.
- **Fix.** It sets the whole log aside, as `misled-shard-*`.
- **Test.** `FreshEvidenceTest.aRotationAfterAPutBackDropsNoEventOfAReturningDisk`; planted as `misled-log-is-dropped`.
- **Cost.** A real forgery leaves a file too, which a purge asks to have deleted.
