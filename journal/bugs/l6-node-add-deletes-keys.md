# L6: a second `node add` deleted the keys of a node that the first then added

**Found by** a model tester of the operator's commands.

**Showed as** a member with an empty bundle. The first run's outcome was unknown, the second was told that the directory took no order, and then the first order committed.

**Cause.** `NodeAdd.enrol` discarded the bundle after any definite failure. By reading it also did so when the order had committed and only the wait after it failed,
and when a second run into the same folder had added the node first.

**Fix.** A bundle that an earlier run left is discarded only once another node has its id. Until then a failure exits with 3, and says to keep the folder.
Nothing is discarded if the directory has the node at that address, or after the order has committed.
The first fix compared the zone too, so a rerun with a corrected `--zone` still lost the keys. A model tester of the core showed that.

**Test.** `RacingCommandsTest.aSecondRunOfNodeAddKeepsTheKeysThatTheFirstOrders`.
