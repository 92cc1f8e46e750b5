# One round for every client

**Problem.** [Signed routes and leases](client-trust.md) left one question: what if the majority that confirms is all retired keys?
An honest node can prove that, if the client waits for it. Four heuristics decided when to wait: idle spells, being in touch, a
survey of the seeds, and late witnesses. Model-run trials found two false acknowledgements between them.

| Client | Why it was fooled | Seeds of 20 |
|---|---|---|
| Busy, and cut off while three keys rotated | It had never stopped asking, so it was not idle; and the honest members were marked as in trouble, so nobody waited for them. | 19, for two minutes |
| Idle while its whole shard was removed | Only the shard's members were waited for. The seeds were asked, and were 2 ms too late. | 20 |

Both asked "what kind of client is this?", and each answer had an exception. The round never asks. Every lease needs the same
hearing, and a busy client does not wait only because its last round still holds. [Trust boundary](../docs/internals/trust-boundary.md#leases) has the rule.
Both scripts now give no false acknowledgement in 20 seeds of 20.

## What the first sketch got wrong

The sketch was: every 2 s ask everyone; a lease holds when a majority confirms and the others have answered, failed or had 1 s.

| Flaw | Now | Found by |
|---|---|---|
| An outage can end 0.9 s into a round, and leave the honest node 0.1 s. | The second runs from when a majority has spoken. | reasoning |
| "Failed" would include a failure during the outage, or on a socket that died in it. That is the first fault again. | Only a failure on a new connection, opened after the majority spoke, counts. | reasoning; the seeds catch its removal |
| A pause of the client uses up the second. | Hearings count running time, at most 50 ms between two inputs. Leases count all time. | reasoning; a script catches its removal |
| With round trips of 3.3 s a fixed 2 s leaves gaps between leases, and calls timed out. | A slow round brings the next forward, down to 0.5 s. | an existing script |
| Every witness has newer routes after each move, and the map is large. | Under a lease proofs are fetched one every 50 ms, and the first spares the rest. | reasoning |

A contradiction used to be forgotten with the survey that found it, so an attacker had only to cut the honest node off afterwards.
It now stands until it is explained or withdrawn. The price: whoever holds a past majority's keys can stop a client that missed
their retirement, until it connects with a current profile. We could not find a rule that both recovers when the liars fall
silent and stays safe when the honest node does; to the client they look the same.

## Cost

Keyless requests from one busy client in 60 simulated seconds, with 15 nodes and 3 seeds:

| The client uses | 48d06e0 | The round |
|---|---|---|
| Every node | 450 confirmations and 12 proofs | 450 confirmations |
| One shard | 150 confirmations and 12 proofs | 330 confirmations |

No node gets more than one request in 2 s from a client, since one confirmation serves as member's, seed's and directory's. So by
calculation 120 clients that use every shard cost each node 60 a second, or 1.8% of a core at 300 µs each, as before. What is new is that
*narrow* clients all ask the seeds and the directory's members: 1,000 of them are 500 a second on each. Spread their seeds.

We did not ask those witnesses less often. If a shard's keys are all retired at once, they are the only ones who can say so, and
a retirement completes 5 s later. To pay for it, a client's threads now share one set of rounds, where each had its own. That halves what a
forwarding node sends. The lock is taken once a round for each shard and node in use; other calls read a cached grant. We did not benchmark this.

A silent witness costs a new or idle client 1 s, where it was 350 ms or nothing, and each client dials it once a round. One that refuses
connections costs a round trip. A seed that the routes show as removed is asked, but not waited for. A node that is so overloaded that it
leaves pings unanswered for 350 ms also gets that dial, and so a handshake from each client every 2 s. We have not measured that.

**Size.** We aimed for less code than the 1,173 lines that it replaces, and missed: it is 1,231, and `Router` grew by about 45. The state
machine is 673 of them. What it bought is one mechanism that can be searched, and not a shorter one.

## The search

`RoundsModelTest` runs the production `Rounds`, copied and fingerprinted by reflection, with a lease of 4 ticks and a hearing of 2.
One node is honest: a seed, the directory, or one member of three. The rest are retired keys that reassure, forge, fail or stay silent.
The client is new, idle or busy. The search takes every order of calls, answers, failures, ticks, one pause and the end of one outage.

| The honest node | Must hold |
|---|---|
| Answers within a tick once the outage is over, or only proves | No retired key gets a lease after its retirement completes, and no forged routes are taken. |
| Is as late as it likes | None gets a lease after that node's proof. Forged routes never decide how it is dialled or judged. |

The 38 scenarios have 8.2 million states, and none breaks a promise. A late member of three is left out: three of its four searches
had not ended after five minutes. States are told apart by a 64-bit hash.

It runs for 2 ticks, or 4 for a busy client, and leaves out signatures and the I/O. The simulator has both. Its seeds had never retired a
majority, which is why they missed the two faults. One in seven client seeds now does, and 5 of the first 10 of those fail on 48d06e0.
They also found, in 4 of 1,200 new seeds, that a well-signed map with an empty shard threw in the client. It is now refused.

## Suspended machines

A node that was suspended during `credential revoke` served the key for 26 s after it woke, because its monotonic clock had stopped.

| Option | |
|---|---|
| Two clocks for each expiry, as the client had | Heartbeats from before the suspension look recent too, and renew the expiry. Every such place needs the pair. |
| `CLOCK_BOOTTIME` | Not in Java 17. It also misses a hypervisor's pause, which the guest learns of only when its wall clock is set. |
| **One clock that adds whatever the wall clock gains** | A suspension becomes a pause, which everything already survives. Setting the wall clock forward costs what a pause does. |

The two clocks cannot be read at once, and a thread that is descheduled between them would see a step each way, and keep the
forward one. So a change counts only when two readings of the monotonic clock enclose it closely. If neither clock counts the
suspension, nothing on the machine can tell.
