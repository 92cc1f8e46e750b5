# Proving who the members were

**The problem.** A checkpoint is a majority's signatures, and means nothing unless the verifier knows who the members of
that generation were. The genesis names generation 0. Later generations are in the directory, whose log also holds every
tenant's name, and automatic repair orders generations by computation, with no record that lists them. A receipt must
not grow with any log or show a neighbour.

**The options.** They were compared by argument; only the chosen one was built and measured.

| Option | Why not |
|---|---|
| Ship the directory's log and replay it | Grows with every tenant, shows their names, and a second verifier must reimplement repair. |
| Accept any majority of enrolled nodes | Any three keys of 600, removed ones included, could forge a receipt for any tenant. |
| Put the members in the "move settled" record, and prove that record's place in the directory's log | Followers store directory records without judging them; invalid ones are ignored only when applied. The directory's leader alone could commit a false one, and a verifier without the state could not tell. |
| **Have the directory's members attest on demand** | Chosen. |

A majority of the directory's members seal one statement: this tenant, its id, its shards, and these generations'
members. None of that ever changes, so no freshness is needed. That leaves the directory's own members. Followers do judge
roster entries, so the roster entry that first names a new generation, under a checkpoint of an older one, is a
majority's word. Nodes already store those in their deltas. The engine gained one rule for this: the directory goes joint
only once that entry is in an applied delta.

The tenant's id and shards are in the statement because an export without them proves nothing: an invented id makes
every entry look like a neighbour's, and a shard could be left out. It also stops one shard's members from signing for
a tenant that lives elsewhere.

**Measured.** A receipt of a small event was 3,670 bytes with 5 nodes and 64 shards. With 8 nodes and 8 shards it went
from 3,255 to 6,967 bytes over two removals of directory members and a rotation of the authority. A receipt for entry
250,000 or so of a shard was no larger, apart from its 2 KB event.

**The costs.** A receipt needs a majority of the directory, which appends and reads do not. The genesis is in every
proof, so that a bare cluster id can be the root. Retired keys can still make proofs; only a root that is newer than the
retirement could stop that, and then the root would not be "pinned once". [Such a root came later](proofs-after-retirement.md).

**Exports carry no leader's seals.** Seals would name the altered entry even when an attacker has recomputed the chain
after it, at about 400 bytes and one signature check for each run. Without them such a file is still refused, at the
checkpoint.

**Speed**, for 300,000 events of 2 KB in one shard (654 MB), whole commands, while other work kept the 32-core machine at
a load average near 50: `export` took 4.6 and 5.2 s (about 135 MB/s, with its own verification and a final sync),
`verify` 2.3 and 2.5 s (about 270 MB/s), and `verify --data` 4.6 s. The goal was 200 MB/s for each; all three hash on one
thread.
