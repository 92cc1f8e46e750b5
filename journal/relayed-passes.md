# A pass never leaves its node

**Problem.** [A pass](passes.md) is bound to one node's certificate, and not to whoever shows it. Two calls sent one on. A node that made a receipt
or an export's evidence showed its caller's pass to the directory's members, and a [roll call](six-hundred-nodes.md#the-operator-a-roll-call) flooded the operator's to every node.
Both were reviewed for what the pass opened at the receiver, which was little. Nobody asked what the receiver could open with it at the
sender: all that the key may do on that node's shards, until the node's key was rotated, and after the receiver's own removal too.
A model-made check of the promises found it. With ten nodes, one that was no member of a shard read a tenant's event there.

The first was in `48d06e0`. The simulator's check of confinement covers clients, and these calls are made outside the engine.

| Option | |
|---|---|
| Bind a pass to its connection | It ends every replay, but the released clients cannot do it, and it was [already too dear](passes.md) at a failover. |
| The client signs a second, narrow pass for attestations | Released clients send none. |
| **Attestations: the node asks in its own name, by its certificate** | Chosen. It holds the directory already, so the caller's right was protecting nothing. It ends with the node's key. |
| Roll calls: the same | Any member could then read every node's report. |
| Roll calls: each node answers a nonce once | It needs no clock, but a restart forgets, so a kept question would last for ever. |
| **Roll calls: the key signs the question and the time, under a domain of its own** | Chosen. It is good for a minute, on peer links only. A wrong clock costs a direct call. |

`Passes.toShow`, through which every key leaves a client, now withholds a pass from any node that it does not name. So the next
call that a node makes for a caller fails in its first test, and leaks nothing. `PassFilter` has no exception left.

The asking node pays for an attestation, where the tenant did: the tenant's name is now only that node's word. Tenants' shares still hold at the asking node.

**The upgrade.** A member that runs `48d06e0` attests only to a pass, and no pass can be weakened without the key. Refusing would stop receipts
in the middle of an upgrade. So at level 1 a node at first showed it if no majority attested without. That was
[a leak too](bugs/k1-pass-shown-at-level-1.md), and the proof is now refused. `keys rotate --all` then ends every pass that was ever relayed.

## What else leaves a node

| | Why it opens nothing |
|---|---|
| A call forwarded for HTTPS | The node has the key, and makes each receiver its own pass. HTTPS takes no pass. |
| A tunnel | The member gets a pass for itself, and carries TLS. |
| An order, in the directory's log, the archive and `audit` | It holds a key's name and a signature on that order, which is applied once. One that the directory never took can be [submitted later](../docs/internals/trust-boundary.md#what-a-members-key-can-still-cost), as before. |
| A warrant, a vouch | Each is signed for one node: for its challenge of the last minute, or for one boot. |
| A worker's ticket, a token, a cursor | None is taken without a key. |
| Logs, alarms, status and metrics | They name a credential by its id, and print no request. |

`RelayedPassTest` listens where a member would. Four of its five tests failed before the change; the fifth is the upgrade.
Five real nodes were also taken from `48d06e0` to this one by one, and then to level 2 and new keys. That release's command made and verified three receipts, and made an export,
at each of 13 stages, five of them with a node down. Afterwards no log, data folder, status or audit list held the text of a pass or a key.
