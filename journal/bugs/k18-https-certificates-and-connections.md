# K18: a chain that was cut short, a silent connection and a half-closed one

- **Found by.** A model, by reading the code.
- **How it showed.** Each was shown by its test. A renewal that ended after its leaf was shown to callers with no alarm. A connection that
  sent nothing lasted 60 s, against the manual's 10. A caller that closes its half of the connection after its request gets no reply.
- **Cause.** Any whole PEM block passed. TLS timed a handshake only from its first bytes. Netty closes a connection when its input ends.
- **Fix.** A renewal is kept out if it lacks its issuer and the chain in use has that issuer as an intermediate. A new issuer's missing
  intermediate cannot be told from a root that callers hold. A silent connection ends after 10 s. While a reply is owed, `HalfClose`
  keeps the last byte that has arrived from TLS, which therefore cannot read a `close_notify` yet.
- **Tried.** `ALLOW_HALF_CLOSURE` alone. Netty's engine for BoringSSL closes its own direction when it reads the caller's `close_notify`, and its
  source has no option against that. With the byte held back, the test still got no reply: Netty 4.2.21 takes a socket that waits for nothing out of
  epoll, and then fails to modify it. `KeptEpoll` keeps it registered. Holding back whole records was rejected: it needs a parser and a buffer.
- **Test.** `OwnCertificateTest`, `ConnectionTest.aConnectionThatNeverBeginsItsHandshakeEndsAfterTenSeconds`, and
  `ResumeTest.aCallerThatClosesItsHalfOfTheConnectionGetsItsReplies`.
- **Cost.** Each read of an HTTPS connection goes through TLS in two parts. That is on the path of appends and reads, and was not measured. A half-close looks like
  a caller that has gone, so it still ends an event stream and a group's `next`. Requests that were pipelined before a full close are served until a write fails.
