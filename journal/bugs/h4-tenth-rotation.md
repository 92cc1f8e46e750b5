# H4: profiles stopped working at the tenth rotation of the authority

**Found by** a model tester of plain use (`use/profile-dies-at-tenth-rotation`).

**Showed as** "no trusted authority signed the certificate" at every client, though the manual promises 15 rotations.

**Cause.** Netty verifies to a depth of 10, and cuts a longer chain before `Trust` sees it.

**Fix.** `TlsKey` sets the depth to `Trust.MAX_CHAIN`, for dialling and for accepting.

**Test.** `LongChainTest`.

**Cost.** None. A client of an earlier release still needs `trust refresh` before the tenth rotation.
