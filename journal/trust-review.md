# A review of the trust boundary

A model that had written none of it read the signed routes, leases, removal, recovery, the operators' commands and the
proofs' trust rules, and compared the tests that changed with those of 0.1.0. It read cursors only through their tests, and
did not read the code that builds `ca.pem` and `crl.pem`. No person has reviewed any of this.

## Found

Most are one mistake: a rule looked at *retired keys*, and forgot nodes that have lost a seat but keep their keys, or it
counted voices without asking whose they were.

| Who | Got | Now | Shown by |
|---|---|---|---|
| A past generation of the directory, which is one node if the cluster grew from one | signed routes for a new client with a current profile, or showed it the genesis alone | The profile pins the generation. | `PastGenerationTest`: each forgery holds without the pin |
| The same | did so to a node that forwards, which had no profile and began at the genesis | It begins at its own copy, before each request. | `PastGenerationTest`: a false acknowledgement without it |
| A shard's former members | replayed honest routes from before the move | The profile pins the routes' version. | `PastGenerationTest`: they hold without the pin |
| Any two nodes | made `credential revoke` succeed with the key in force; kept a retirement out of `trust.root`; hid a credential | A majority of the directory, as the signed routes name it | `LyingMemberTest` failed before |
| One node that is all that answers, even an honest one | gave `trust export` its copy as current | Refused | the same |
| Any one node | made `keys recover` say that the cluster was lost | A majority must refuse, or confirm the new key. | the same |
| Any one node | refused an order, and could submit it later | The order is offered to the members before a refusal is believed. | `LyingMemberTest` fails without it |
| An order that was slow to commit | shortened the wait of `credential revoke` for a removed node, which ran from the signing | It allows for the 20 s in which an order is offered. | reading only |

For the commands we weighed signing the whole topology and the audit list into the directory's head. That makes a second
commit for every order, and freshness still needs a majority to be asked. So we ask the majority. The price is that two
liars and one absent member of five now stop a command, where they used to steer it, and a list is fetched three times.

Routes and receipts keep different rules for a past generation. Routes are about now, so it counts for nothing. A receipt
is about then, and refusing it would end every honest receipt at each move of the directory; it needs as many signers as
the present generation does.

## A thief who moves first

A commitment to the next authority's key, kept offline, does stop a thief from *rotating*, and needs no change to proofs.
We did not build it, because the thief does not need to rotate. This is by argument, from the directory's rules:

- `node add` and `node drain` put the directory and every shard on the thief's machines, and `node remove` then makes the
  owner's nodes erase their keys. The owner's recovery order goes to a directory that ignores it.
- With no order at all, the authority can enrol newer keys for the directory's members.

To stop those, enrolling a key and moving a shard must need the offline key. That key is then the authority, and its theft
is the same problem. A contest by an earlier authority serves the thief as well as the owner, and would undo every
recovery. A recovery order that nodes obey outside the directory's consensus is a fork from the owner's disks: a restore,
not a promise about the running cluster. For a cluster of 0.1.0, whoever orders first would choose the offline key.

So the limit stays, and the docs had understated it: they named only rotation. `keys recover` would also have reported
success on the word of a directory that the thief held, so it now prints that directory's addresses. What can be improved is
how seldom the file is needed: `tenant create` still opens it.

## The reproductions of 0.1.0

All five scripts ran against the fixed code, with their mocks ported and bundles copied before each removal. No false
acknowledgement was believed (60 of 60, 30 of 30 and 1,220 of 1,220 were in the log), the mocks saw no payload or key, and
both verifiers refused both forged receipts. The spliced export verifies only in format 1, which is not called complete.

## The changed tests

One assertion had been lost: that a forwarding client asks no other node for routes. It is back. The rest are as strict or
follow a change of behaviour. Two rules excuse more, and must: an entry may now be the tail of any attempt, and a revoked
key over HTTPS is excused for 30 s while any node is unconfirmed, since a node that is not current passes requests on.

## Left open

- Three faults that the second review took up, below.
- A list that no majority confirms is printed with a warning, because it must work while orders arrive.
- The "Known gaps" of the promises are each a design of their own: signed
  HTTPS requests, an online signer of short-lived certificates, encryption at rest, a disk quota for each shard, a backlog
  that spills to disk, and positions that count only a tenant's own entries.

## The second review

Another model, which had written none of the code, repeated the review. It began with what the first had left. Each test
below was run without its fix and failed.

| Who | Got | Now | Shown by |
|---|---|---|---|
| A retired majority, while honest seeds were 1 s late | kept an old profile's client on forged routes for good | Late nodes are asked until they agree, and one that contradicts the routes stops the client. | `TrustTest` |
| Keys that the client knew to be retired | counted towards a lease for 4 s more | A confirmation ends with its key. | `TrustTest` |
| A node that once held a shard alone | made receipts under an old attestation | The root gives `shard-signers`. | `RetiredKeysTest`, both verifiers |
| Any one peer | kept a node that was cut off serving a revoked key, by claiming to be near the directory | A node with shards needs a shard's majority. | `CutOffTest` |
| Anyone with a profile | crowded out the keyless order of `keys recover` | The order also goes under the profile's key. | `LyingMemberTest`, with the refusals scripted |
| A key that `keys enrol` replaced | stayed good in `ca.pem` | The command refreshes the files. | `HttpsTrustTest` |
| **New:** a past majority of the directory, or its retired keys | made a node with a new or emptied disk **erase its keys**, or forward by forged routes | A node does neither while its copy lacks what its bundle knows. | `RemovedNodeTest` |

The last is the first review's mistake once more. Its fixes start from "the node's own copy", and on an empty disk that is
the genesis. The price is that a node whose disk was emptied may never learn of its removal. It serves nothing, but keeps its keys.

**Late nodes.** Comparing a late proof with the routes in hand does not work: the forgery has the higher version, and may
remove the honest seed, whose connection is then refused. So that node is dialled and checked by what the client knew
before. Checking seeds against the profile for ever would be simpler, but would let retired keys stop a busy client that had
seen them retire. Our first version stopped for good, and a simulator test showed the cost: the late nodes were the liars, and
a client on honest routes never came back. An objection now stands until the same node, with that key or a later one, drops it.
Silence does not end it, or the attacker would only have to cut the honest node off again.

**One retired key could stop a client,** which one of 3,200 new client seeds then found (7270002972, progress only). A removed node put
its own seal beside a true majority's, on a head newer than the client's. The client refused any proof that had a retired seal, took
that for a contradiction, and waited for a withdrawal that never came. Now a retired seal only fails to count. The liar could also put
its seal in place of a true one, so an objection is judged again whenever later routes arrive. That gives a forger nothing: it is the
verdict that the same proof would get if it came now. `TrustTest` has both cases.

**What no design removes.** A majority of a shard's former members, with keys in force, makes a receipt exactly as it made
honest ones. A root could list each shard's generation and refuse both, but every repair would then end that shard's receipts.
And once a thief has revoked the owner's key, the owner is a stranger until a signature has been checked, which a flood can
delay; but that thief is using the authority, and could take the cluster.

**Found by reading.** The first, and the end of the second, were [fixed later](retired-majorities.md#the-pin).

- The same empty node takes *deltas* from the genesis on. A current peer with a past majority's keys can fork its copy, and
  with a retired authority can put orders in the fork, even that node's removal. Floors do not stop it, since genuine orders
  can be replayed after the false ones. The bundle must pin a position in the directory's log, and the node must apply
  nothing until a chain reaches it. That also changes how a whole cluster is restored from a copy, and was too large to do safely here.
- Being current was judged for the node, not for each shard. Two nodes that were cut off together with a liar were a majority of
  one shard, and then answered token reads on all of theirs. Each shard now needs its own majority too (`CutOffTest`). Counting 4,096
  shards' members at every tick would be wasteful, so a shard is counted again when a twentieth of its 27 s is spent, which can only
  end its trust sooner. A node with no shards, which has no events to show, still takes one peer's word.

**Read, with nothing found:** cursors, anchors and position saves; the builders of `ca.pem` and `crl.pem`; ALPN, envelopes and
`cluster upgrade`, where a liar can only block the rise; the client-port probes, which are hints; and the payer rules, where a
name that is not the key's buys nothing and a refusal shows only load. The block path was not read.

**Tests.** `LyingMemberTest` is stricter (two liars, and no honest seed). `RetirementTest` and `AccountsTest` follow a change of
numbering and of wording. `CodecTest` skips only records that have no field to lie in. `ShortWaits` divides only the waits for
time to pass, and `RetirementTest` still checks the lease's at full length; no test checks that `credential revoke` waits its 30 s.
Torture's recorder drops nothing without failing, and its pager still ends every other page inside an append. Its append
rules allow a retry to be regrouped, and are otherwise as strict. A lookup's not waiting for a liar, and `status` needing a
majority to say *healthy*, now have tests.
