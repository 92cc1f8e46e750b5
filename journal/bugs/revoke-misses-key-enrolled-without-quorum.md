# `keys revoke` missed a key that was enrolled without a quorum

- **Found by.** A model tester, whose part was keys and proofs after the first fixes. `b6150dae` has it too.
- **How it showed.** A node was enrolled while the directory took no order, and went astray. `keys revoke --node` exited with 0, and the node then linked and served later events.
- **Cause.** The new floor was one above the newest key that the directory knew, which is exactly that key.
- **Fix.** The floor also passes the next 16 keys, under the authority that an enrolment would use. Revocation lists already allowed that many for a removed node. It does so even if the
  node answers, since a thief need not own up to a key. `keys enrol` gives a key beyond those only after the directory has recorded it; no test reaches that.
- **Test.** `RotationTest.aRevocationReachesAKeyThatWasEnrolledWhileTheDirectoryTookNoOrder`.
- **Cost.** A node's key numbers jump by 17 at a revocation, and `crl.pem` grows by as many entries. Two tests that expected the old numbers now expect these.

## Keys that were signed and never ordered

- **Found by.** A model that followed a lead about delayed orders at level 2. It needs no order at all, and so was there at every level.
- **How it showed.** A rotation's order was refused, and its bytes reached a node. `keys revoke --node` then exited with 0, and the key in that order outranked the new floor.
- **Causes.** A key counts once it is signed. A rotation signed under an authority that no node used yet, or up to 1,000 epochs ahead on the node's own word. `keys enrol` put a key beyond its bound in an order.
- **Fix.** One bound, in `Rotation.issue`: no key is signed more than 16 epochs past the directory's. A revocation's floor is under the newest authority that is published.
- **Test.** `UnrecordedKeysTest`, which also reaches the enrolment's bound.
- **Cost.** A 17th enrolment waits until the directory has seen the node's key. A node that is revoked during a rotation of the authority is enrolled under the new one.

## A node that slept through 16 authorities: open

No certificate's chain reaches its root, so it refuses the command, and would refuse its new key. The bound on chains is what limits a stranger's signature checks, and no longer chain was tried.
A fix needs a call that takes no client certificate, and hands the node each authority's signature on the next, one at a time. It is not built. It needs no stored format and no level, since a node already keeps the roots that it learns. Such a node
is replaced like a lost one, which loses nothing. `RotationTest.aNodeThatSleptThroughSixteenAuthoritiesIsEnrolledAgain` is expected to fail.
