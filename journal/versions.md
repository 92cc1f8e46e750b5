# Versions, levels and one last full stop

## The problem

The manual of 0.1.0 told operators to upgrade node by node, and nothing made that safe. Reading the decoders showed four ways
for it to fail:

- Messages in a peer frame had no lengths, so one unknown kind lost the whole frame, with every shard's acks in it.
- A node skipped a directory record that it could not decode, and went on with another directory than its peers.
- A client closed its connection on an unknown error code or an added field, which made every append on it unknown.
- Neither port said what it spoke, so a mismatch looked like a network fault.

## Agreeing on a protocol

| Option | Cost | Against |
|---|---|---|
| A hello frame on the client port | a round trip, or requests sent before the version is known | 0.1.0 only hangs up on it, so the client must guess why |
| A version in each request, as Kafka has | bytes and a branch on every request | each request kind then has a history of encodings |
| **ALPN** | a few bytes of the handshake | it gives one name, and no room for a reason |

With ALPN, offering no name identifies 0.1.0 in both directions. The handshake is allowed to succeed without a match, since
a TLS alert would tell the old end nothing. The new node then sends the one thing that old code prints: to a client a
`bad_request` in the old encoding, and to a peer a refusal code. That code is checked against `[a-z_]{0,32}`, which is why it
reads `upgrade_the_older_hawser_release`.

Lengths are four fixed bytes, filled in afterwards. A varint would save three bytes a message, but its size is known only after
encoding, so it would move every body of 128 bytes or more. The cost was not measured.

Added fields are ignored in replies and refused in requests. An old node that ignored a new field of an append would
acknowledge something that it had not stored.

An unknown error code could simply be `outcome_unknown`. Then every old client would retry a new, definite refusal until its
deadline, and report that the write may have happened. So each failure also names the old code to take it for.

## Never skipping a record

The obvious rule, to stop at any record that does not decode, hands one node a way to stop the cluster for good. Followers
store what the directory's leader sends, so a lying leader can commit any bytes, and every restart would replay them. Stopping
only at records that the authority signed is not enough either: a newer command's order, which an honest leader refuses, is
such a record, and a lying leader can commit it.

So the level fixes which kinds exist. A kind from above the level is invalid for *every* build, the one that can decode it
included, and ignoring it is agreement and not a skip. A valid record that a build does not know can only come after a
`RaiseLevel`, whose encoding and rules are frozen. That is the one place where a node stops, and it needs the authority's
signature and every node's. Logs of 0.1.0 hold no such record, so they replay as they did.

The weak point is a contributor who adds a kind and forgets its level. `LevelsTest` pins the first level's kinds.

## Raising the level

| Option | Against |
|---|---|
| The command checks `status`, then orders | The operator's word. A node can join between the check and the commit: CockroachDB #24670. |
| Each start reports its build to the directory, and the level follows | A record for each restart, and a report is stale as soon as its node is rolled back. An automatic rise also takes away the way back. |
| **Each node seals the level and the order's id, and the order carries the seals** | One node that is down blocks the rise until it is removed. |

The seals are checked against the members at the moment that the order applies, so a node that joined meanwhile refuses it.
No evidence can rule out a rollback after the seal. That node stops at the rise.

An old node is not refused at the link for its level. A peer's word must not stop a node, and without a link it would never get
the record that proves it should stop; it would stay up, cut off, and say less.

This release's new records are part of level 1. Clients need the directory's certificates at once, also where a node is gone
for good, and no 0.1.0 node can be in the cluster to misread them.

## The data folder

0.1.0 reads both slots of the anchor before anything else, and refuses either if its format is not 1. So the upgrade is one
ordinary write of one slot, in place, before the log is touched. A torn write leaves the other slot and a folder that is still
format 1. Rewriting each segment's label would take time in proportion to the data, and gain nothing. I first expected both
slots to read 2 after a start and a stop; with nothing appended only one does, and one is enough.

## Founding a cluster at level 2

The second level raised a question that the first had not: a new cluster should not need `cluster upgrade`.

| Option | Against |
|---|---|
| A genesis of a new format that names the level | The cluster's id is the genesis's hash. Verifiers of the release before could not read a new cluster's receipts. |
| A field that old readers pass over | A node of the release before would join, stay at level 1, and diverge without knowing. |
| **The founder signs the ordinary order that raises the level** | A few hundred ms at level 1 after the first election. |

The founder holds every node's first key, so it can make the seals that the order needs. The directory's first members carry it as `first-order`,
and nothing else had to learn a new rule. An old node that is given such a bundle stops at the rise, as after any rollback. One seed in eight of the simulator stays at
level 1, and one in eight rises under load.
