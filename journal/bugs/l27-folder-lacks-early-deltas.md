# L27: a node was "up" before it had the directory's history

**Found by** CI, on an unchanged `b6150dae`: `StoredFormat3Test.itsEntriesMoveAndAreProvedBesideNewOnes` failed now and then.

**Showed as** "the directory, entry 1: missing" from `verify --data`, of a node that had been added, was `up`, and was stopped cleanly.
A drain and a removal did not wait either, so the last node with the early deltas could be removed. The archive and `verify --data` need those.

**Cause.** A new node starts from the directory's base, and `Backfill` fetches the older deltas. Nothing outside the archiver knew whether it had ended.
It also waited three failure timeouts before it first asked, which is about as long as a small cluster takes to move its shards.

**Fix.**
- `Backfill` asks at once.
- A node's status says whether it lacks deltas. It is then `catching_up`.
- `safe-to-stop` and `node remove` refuse to give up a node that may hold them, unless most of the directory's members do.
- A command that moves the directory waits until its new members have them.
- `verify --data` still cannot check a folder that was stopped sooner, since the base is not under the trust root. It now says why, and what to do.

**Rejected.** Not seating a replica of the directory until the backfill has ended would be one rule in one place. But a cluster that had already lost its early deltas
could then never move its directory. For the same reason the commands do not wait if no node that answers has them.

**Tests.** `DirectoryFromBaseTest.aNodeSaysThatItLacksTheOlderDeltasAndAsksForThemAtOnce` and `ClusterDiagnosisTest.theLastHolderOfTheDirectorysHistoryIsNeeded`.
`MembershipTest` looked into the store to wait for the deltas; it now goes by `status` alone.

**Cost.** One field at the end of a node's status. A restarted node is `catching_up` until it has read its own deltas.
**Mended later (J82).** A sole holder that was still reading its own deltas after a restart looked like a node that lacks them, and so could be removed in that moment. Its status now says that it is
still looking, in one more field, and it counts as a possible holder. The same test of `ClusterDiagnosisTest` failed without that. A node of an earlier release does not say.

## The same test had a second cause, in itself

It later failed once with "the folder holds 0". It took for granted that a new node's folder has the event that was appended just before the node was added.
But if that event is archived first, the node rightly starts from a base that covers it. An `archive flush` at that point made it fail so, for the new node.
The test now appends again after the move, and requires that event of the new node and both of an old one. Formats 1 and 2 still require an exact count.
