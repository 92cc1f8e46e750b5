# Renewing a connection's keys

RFC 8446 (5.5) allows one AES-GCM key about 390 GB. A link at 10 MB/s reaches that in eleven hours, and BoringSSL never changes
keys by itself. This was found by reading.

| Option | Verdict |
|---|---|
| TLS's key update | The right tool, but netty-tcnative 2.0.85 has no call for it. |
| ChaCha20, which has no such limit | It gives up the processor's AES instructions on every byte. |
| Close at the limit | Simple, but a lost link starts elections, and a client's appends in flight become unknown. |
| **Open the next connection first** | Chosen. Peers already do so when a node's key changes, so for them it is one more condition. |

The client sends on the new connection, and closes the old one when its requests are answered. Its routing sees one connection.
HTTPS says `Connection: close`. Released clients renew nothing, so a node closes any connection at twice the mark, and they retry.
Both directions count towards one total, which errs on the safe side. The tests lower the mark; none sends 128 GiB.
