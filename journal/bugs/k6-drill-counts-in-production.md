# K6: a drill's authority and keys counted in production

**Found by** models that read [the first fix](s6-drill-passes-for-the-real-restore.md). Each row was then reproduced: the last in the simulator, the others on real nodes in one JVM.

| Showed as | Needed | Fix |
|---|---|---|
| A real node took the drill's warrant, which reads its status and replaces its next key | The drill's authority file | A warrant follows no marked succession |
| A client's check took the drill's routes. By the same check a node that is out of touch would find itself removed, and erase its keys | A real node to hand them over | A client follows a marked succession only if its profile names the era's authority |
| The drill's handover let one real node, added later under a drill node's id, sign routes alone | That node's key | A handover whose members' floors are under an authority that the proof leaves out is refused |
| `keys enrol` would trust the drill's TLS root, on one node's word | A lying node | No era may follow the authority at hand |
| A real node applied the drill's first delta, which removes every node | A member, and an unchanged directory | A node takes no era that it is not part of |

**Cause.** The real authority endorses an era's in the same form as a rotation's successor. It must, or verifiers and clients that are already out would refuse a restored cluster.

**The mark.** A restore now publishes two authorities: the old key again, and then the era's. An endorsement names its epoch, so the only chain to the era's key has that repeat in it, and no rotation has one.
Earlier verifiers and clients follow both steps as before.

**Not chosen.** Cross-certificates in warrants and routes: a liar would leave them out, as an earlier release does. A mark in the key's own bits: earlier rotations would have it by chance.

**Tests.** `DrillTest`, and `PinnedDirectoryTest.aMemberCannotGiveItsPeersTheEraOfADrill`.

**Cost.** A restore raises the authority's epoch by two.

**What stays.** A root from before the drill takes its proofs and its handover, since it must take those of a real restore ([`--drill`](../drills.md) later ended that).
A profile that names no authority's key, as those of 0.1.0 and a new cluster's admin profile, takes any era's routes at first. `trust refresh` ends that.

**Not real.** That a warrant never expires: it names a number that the node drew in the last minute (`WarrantTest.itEndsWithItsChallengeAndCannotBeGivenAnother`).
