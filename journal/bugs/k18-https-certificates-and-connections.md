# K18: a chain that was cut short, a silent connection and a half-closed one

- **Found by.** A model, by reading the code.
- **How it showed.** Each was shown by its test. A renewal that ended after its leaf was shown to callers with no alarm. A connection that
  sent nothing lasted 60 s, against the manual's 10. A caller that closes its half of the connection after its request gets no reply.
- **Cause.** Any whole PEM block passed. TLS timed a handshake only from its first bytes. Netty closes a connection when its input ends.
- **Fix.** A renewal is kept out if it lacks its issuer and the chain in use has that issuer as an intermediate. A new issuer's missing
  intermediate cannot be told from a root that callers hold. A silent connection ends after 10 s. **The half-closed connection is still
  open.**
- **Tried.** `ALLOW_HALF_CLOSURE`, with replies finished before the close. The test still got none: Netty's engine for BoringSSL closes its
  own direction when it reads the caller's `close_notify`. That was undone. Such a request may have been served, so its caller must treat it
  as a 504.
- **Test.** `OwnCertificateTest`, `ConnectionTest.aConnectionThatNeverBeginsItsHandshakeEndsAfterTenSeconds`, and as a known bug
  `ResumeTest.aCallerThatClosesItsHalfOfTheConnectionGetsItsReplies`.
- **Cost.** None.
