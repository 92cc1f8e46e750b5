# J44: an erasure that a hold had refused could be carried out after the release

- **Found by.** A model, by reading the journal.
- **How it showed.** Only in the test below.
- **Cause.** A signed erasure is good for ten minutes. A provisioner's order with no date never expired.
- **Fix.** At level 5 the directory keeps the dates of recent releases (`Releases`), and members refuse an erasure that was signed earlier. A provisioner's order needs a date.
- **What failed.** A node with a slow clock had its HTTPS callers refused, as a model tester showed. It now dates their erasures no earlier than the release.
- **Tests.** `RemovalOrdersTest.anErasureThatAHoldRefusedStaysRefusedAfterItsRelease`, `ProvisionersTest.itsOrdersNeedADateFromTheFifthLevel`.
- **Cost.** A Java caller with a slow clock is refused for that much longer, and one with a fast clock is protected for that much less. A Java provisioner of `b6150dae` must be upgraded.
