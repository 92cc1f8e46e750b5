# A test of the peer port failed now and then

- **Found by.** CI, on a busy machine: `PeerLinksTest.garbageAndIdleConnectionsDoNotLockOutAPeer`.
- **How it showed.** The peer linked, but fewer than 50 bad handshakes were counted. Beside busy loops that happened in 4 runs of 40, and the missing ones were counted as evicted.
- **Cause.** The test's. It opened 600 idle connections behind its garbage, and the port rightly evicted the oldest before it had read them.
- **Fix.** The test waits for the garbage to be read before it passes the port's limit. Its numbers and assertions are as they were.
- **Cost.** None.
