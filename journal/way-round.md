# A way round to a leader that the client cannot reach

**Problem.** A client that reached four nodes of five could read the fifth's shards, but not write to them. The nodes saw no
fault, so no leader moved.

| Option | Against it |
|---|---|
| The leader hands over on a client's word | One tenant could move every leader, and two clients could want opposite things. |
| A member forwards the append, with a pass for the leader | The member could then use that key on all the leader's shards. |
| The leader takes the member's own pass | A new rule of trust at the leader. One that has not yet heard of the member's retirement would take the passes that the old key collected. It also needs an upgraded leader. |
| **A member carries the bytes of a TLS connection to the leader** | Two handshakes, and twice the encryption at the client while it lasts. |

With a tunnel nothing about trust changes: the client checks the leader's certificate, shows the leader's pass, and judges the reply under
the same lease. The leader sees an ordinary client, so it may be of the last release. An older member refuses the request as unknown, and the next is asked.

**No load when the leader is down.** Members go on naming a dead leader until the election. So the client first asks, on the connection that
it has and at most every 100 ms, whether the member's last heartbeat from that node is on time. Only a yes costs handshakes.
A slow leader can get one more handshake for each client thread. Appends use the tunnel only while it answers and the direct connection does not.

**Bounds.** Each tunnel is a handshake that the leader charges to the member's host. Unbounded, a client could have spent that allowance, and so
blocked the member's forwarding. Hence 20 a second, well under the 50 that a host is allowed to fail. At first a tunnel needed no key, so any holder of a
profile could use them all up. Now the client shows the member's own pass, which the member has just seen on the append. Those who open tunnels
split the rate and leave a share over, and the payer with the most seats gives one up. A fixed rate for each payer was simpler, but a few together would fill the whole.

**Measured** only in the simulator (`DetourTest`): the first append after the cut ends within 700 ms, of which 350 are the client's usual patience
with a silent node, and later ones within 100 ms. Throughput through a tunnel was not measured.
Calls for one named node, such as `status`, do not go round: an operator should see that node as unreachable from there.
