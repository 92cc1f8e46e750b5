# Provisioners, freezes, and orders that name their credential

## The problem, and how we knew

A trial as a billing team would run it needed the cluster's authority in its signup service, and a key that reads every event in its
monitoring. It could not stop a tenant's writes short of revoking each key. `audit` showed whatever `HAWSER_ACTOR` said.

## Who signs

| Option | |
|---|---|
| The directory's leader checks a bearer key, and writes the order | Not built. One member could then invent tenants and keys. |
| The authority certifies a second, weaker signing key | Not built. It is a new kind of secret, with a file, a rotation and a revocation of its own. |
| **The credential signs** | Chosen. A key is already an Ed25519 pair for passes, and the directory already holds its hash and revokes it. |

So there is one new record, `NamedOrder`. The authority countersigns an operator's, over a digest that includes the key's name, so a
node can neither swap that name nor strip it. Bare orders stay valid, since a locked-out operator has no credential. Clients and
verifiers needed no change: they prove a tenant from the directory's head, whoever ordered it.

## What a provisioner could have done

Each of these was found by reading the design against P7 and P10, and has a test in `ProvisionersTest`.

| It could | So |
|---|---|
| Make a key for a tenant of the operator's | It reaches only tenants that provisioners made. "Only its own" was rejected: a replaced key would orphan them all. |
| Give a new tenant an existing one's id, and so its streams | The directory hashes the id with the name. |
| With one node's help, take the id of an operator's order, which would then seem applied | Its orders' ids begin with its credential's. |
| Lift an operator's freeze | A freeze remembers who ordered it. |
| Date its orders in the past | The log's time is shown. |
| Fill every node's heap | 64 MiB of orders for each credential. That is a bound, and not one that a small node was shown to survive. |

It can still mint a key for any tenant in its reach. That is its job.

## Freezes

The leader looks at a flag on the tenant that the append already carries, and looks the tenant up again only if the directory has changed
since. The check comes after the one for repeats, so that P6 holds, and a refusal first needs a quorum read: a deposed leader may not know that the events are stored.
Saves of positions pass, so that projections can finish.

A freeze that also fenced appends under way would need an entry in each of the tenant's shards, and could not finish while one is
down. It was not built. A freeze spreads and expires as a revocation does, by the same code (`Enforcement`).

## What we ran

Two runs of `torture --faults freeze,kill,partition,old-disk,pause,kill-two --seconds 100`, seeds 9101 and 9102, had 6 freezes, 4 of them during another
fault, and 2,151 `frozen` refusals. No rule broke. No run kept a node cut off for the whole 30 s. The simulator catches a freeze that is ignored at seed 11,
and one that is checked before repeats at seed 54.

The command of the last release worked against these nodes at both levels, and this one against its nodes.

## What went wrong

`status` with a provisioner's key exited with 0, since each node's refusal read as a node that is down.
