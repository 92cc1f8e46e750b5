# `keys revoke` missed a key that was enrolled without a quorum

- **Found by.** A model tester, whose part was keys and proofs after the first fixes. `b6150dae` has it too.
- **How it showed.** A node was enrolled while the directory took no order, and went astray. `keys revoke --node` exited with 0, and the node then linked and served later events.
- **Cause.** The new floor was one above the newest key that the directory knew, which is exactly that key.
- **Fix.** The floor also passes the next 16 keys, under the authority that an enrolment would use. Revocation lists already allowed that many for a removed node. It does so even if the
  node answers, since a thief need not own up to a key. `keys enrol` gives a key beyond those only after the directory has recorded it; no test reaches that.
- **Test.** `RotationTest.aRevocationReachesAKeyThatWasEnrolledWhileTheDirectoryTookNoOrder`.
- **Cost.** A node's key numbers jump by 17 at a revocation, and `crl.pem` grows by as many entries. Two tests that expected the old numbers now expect these.
