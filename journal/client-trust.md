# One rule for the client: signed routes and leases

**Problem.** In 0.1.0 the replicas proved everything to each other, and the client took one voice at its word. A node
outside a shard placed a tenant on its own shard: 60 appends acknowledged, 56 in the log. A leader that was removed while
its clients were idle acknowledged 138 appends 40 s after `node remove` had returned. An old admin profile believed its
first seed. Each had been patched or listed as a caveat before ([two witnesses](two-witnesses.md),
[rereading the caveats](trust-gaps.md)), and each patch had an exception that became the next fault.

There are two questions, and they need different evidence. *Who holds the shard, and where does the tenant live?* is a
fact that can be signed once. *Is that still so?* cannot be signed at all; somebody must be asked, and time must bound the answer.

## Who: a certificate in the directory's log

| Option | Against it |
|---|---|
| Two nodes agree (0.1.0) | Two retired keys, or one at the only seed, defeat it. A liar that names only itself looks like a cluster of one. |
| Any three nodes agree | Three keys from any shards and any years would do. A small cluster needs an exception, and the liar claims to be one. |
| Ask the directory's majority, as a receipt does | Every new client, and so every command, would stop with the directory's quorum. |
| The client replays the directory's log | Every tenant and credential in every client, and the planner too. |
| The authority signs the routes | Repairs move shards with no operator there. |
| The state's digest inside each delta's checkpoint | It has no gap, but members seal a checkpoint before they apply it. It needs a second, speculative copy of the directory. |
| **Members seal the head after applying; the certificate is the next record** | One more directory commit for each change, and a short gap before it. |

As a record, the certificate is relayed, stored and replayed by code that was already there, and survives a power cut
with the directory down. The client checks it from the cluster's id by the same chain of authorities and handovers as a
receipt, so `protocol` dropped to Java 17. We weighed a lighter chain of the client's own, but a cluster whose directory
had already moved could never have signed it.

In the gap a new tenant or node cannot be used yet, and the client retries. If the directory loses its quorum just
there, that lasts until it is back. A removal in the gap is still safe, because confirmations carry it (below). A move is too:
the map lists ordered generations, so it names the new members long before they take over.

**Tenants.** Asking three members for each tenant would triple 40,000 lookups in each of 120 cold clients, and three keys
could still claim any tenant. Tenants are never deleted, so they form an append-only Merkle tree, and a node can give the
path for whichever size the client holds: one request, as before, and 16 hashes. Each leaf is salted from the tenant's
secret id, or a neighbour could test names against its siblings. Nodes keep only subtrees of 16 and up.

## Still: a lease from the shard's majority

| Option | Against it |
|---|---|
| Certificates that expire | Somebody online must renew them. The authority is offline, and the directory may be down. |
| A quorum's signatures in each reply | Three signature checks for each append at the client. |
| Each reply carries the node's directory version | Free, but a client that only appends hears from one node. It needs the explicit question anyway. |
| A majority confirms the client's *version* | Our first sketch. While 300 shards move the version changes every 300 ms, and a client would never hold the current one. |
| **A majority lists what it knows to be retired since the client's version** | A client must reach a majority even for a token read. |

A confirmation is about the node that gives it, not about one shard, so 4,096 shards cost no more than one. The list is
usually empty. Checking a lease is a loop over five members, with no message and no allocation.

Four seconds is a compromise. Removal and rotation must outlast it, and rotating every key has 15 s. Renewing at half of
it costs a Harbor Row node 60 tiny requests a second from 120 clients, beside about 830 appends and reads.

**A reply that outlives its lease** was at first to be dropped, and the request sent again. That turns a pause of the
client into a false `duplicate`, and overload into a storm. Retirement is for good, so the reply is held instead, and
believed if the node is confirmed afterwards.

**A majority that is all retired.** Three removals can pass while a client sleeps. The two honest members would object,
but the three liars may answer first. So for its first second a lease also waits for members that have neither answered nor
failed. A frozen member then costs a new client 350 ms, once. A busy client never waits, since it hears each removal as it comes.
The same goes for seeds: a new client hears all of them, and stops if an older proof retires the signers of a newer one.
We looked for a rule that picks the honest one of such a pair. There is none: each can retire the other's signers.

What is left is a client that hears only retired majorities and has an old profile. Nothing that it receives differs from
the past, so no design without an online, expiring authority can help it.

**Slow nodes looked like an idle client.** Torture on a saturated machine, with round trips of up to 2.2 s, ended 6 of 7
runs with "no majority answers", though nobody had refused. A renewal that was asked for at 2 s came back after the lease
had ended. That gap was taken for idleness, so the client waited for all five members again, and for ever. Idleness is now
judged by when the client last *asked*, and a slow node is asked more often, with the questions overlapping.
