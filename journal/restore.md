# A restore is a new era of the same cluster

**Problem.** A cluster must come back from its archive and the admin's secrets alone, on other machines. Old receipts must
verify, so it keeps its id. But every rule of trust leads from the genesis through majorities of members, and those are gone. And
what was lost must never pass for current: [etcd](https://github.com/etcd-io/etcd/issues/14303) moved revisions back at a restore,
and watchers missed events without an error.

## Who vouches for the new members

| Option | Costs |
|---|---|
| A new genesis that names the old one | Another cluster id, so every token, cursor and entry hash is of the wrong cluster. |
| A new kind of proof, "the authority names the members" | A new rule in the client, the Java and JavaScript verifiers and the gate. Verifiers that auditors already hold would refuse every later receipt. |
| **The authority enrols a key for each old member of the directory, signs an ordinary hand-over with it, and retires it** | Nothing outside the nodes changes. |

We took the third. It looks like forgery, and is what the authority could always do: whoever holds it owns the cluster. On
the first run, the JavaScript verifier passed a restored cluster's receipt, unchanged, against both the old root and the new.

The same keys seal the directory's old entries again. Its deltas, which the archive keeps, have no leaders' seals, and its new members
must be able to copy its log like any other. The alternative was a base for the directory, with a special case in the store.

Tenants' shards need no old keys. The command holds every new key, so it makes each shard's first entry for real, with an election, and the
era's order names its hash. That is the one new rule in consensus: such an entry may follow anything. We first planned to override the
configuration at the cut, which touched recovery, elections and terms. With a real entry, a restored node is just a node after a power cut. Its
bundle carries a *seed*, which it writes to its store before the engine exists.

## What is lost, for ever

A token has its term. An era's first term is its number times 2^32, plus 30 random bits, so a token is lost exactly when its term is
lower and its index is past the cut. The directory alone decides that, even for a token of another shard. Terms then take five bytes, not one.

A cursor has 32 bits of hash and no term. It is lost when the log does not hold it and it is past a cut. One with no hash, from 0.1.0, is lost whenever it is past a cut:
no later release makes such a cursor, and at first it went on silently once the log had grown past it. We saw only while writing the manual
that its reader then had nowhere to go but the start, which may be years back. So `acceptLoss` moves it to the cut.

## Wrong turns

- **Rotating the authority** would retire even the nodes that the archive never heard of. But the operator's backed-up authority would then be useless
  for the next restore, and nobody remembers that in a disaster. The era has a key floor for every id instead, 32 epochs up. Our first jump
  was 4,096, until we read that the revocation list has a line for each epoch of each node. That left [a drill and the real restore alike](bugs/s6-drill-passes-for-the-real-restore.md),
  so an era now has an authority that follows from the backed-up one.
- **Reusing node ids** would let `keys enrol` bring back an old node with its lost tail.
- **The newest era wins** was the first rule. A drill against the real archive would then make every later restore go back to the day
  of the drill, silently. Now an older era that went on past its cut means two histories, and the operator must choose.
- **The era's order is in the archive,** signed. Offered to a live old cluster, it would have removed every node. It now holds only in an entry of its own term.
- **A forced removal of most of the directory's members** is one reason to restore, and leaves nobody to hand over. The restore at first dropped that last order, which [left shards dead](bugs/l12-restores-that-could-not-serve.md).

## What an archive can still do

It can hide its newest objects. Only a proof kept elsewhere shows that, hence `--expect`. Retired keys can extend a shard whose last volume is from
before their retirement; the report names such shards. They cannot outgrow a volume that keys in force signed.

## The stores

A listing ends only at an empty page, never at a flag, because [MinIO](https://github.com/minio/minio/pull/16504) once ended one early.
Certificates are named by the complement of their last index, so the newest comes first. Each object is read back, and one
that is spoilt gets another name, since none may be replaced.

The S3 client ran against SeaweedFS 4.18, and against scripted replies for what a server will not do on request. It has not run against AWS. Reading
S3's documentation changed three things:

| Documented | So |
|---|---|
| A bucket with Object Lock refuses an upload with no checksum. We had sent none, for other servers' sake. | Every upload has `Content-MD5`. |
| Without `s3:ListBucket`, a missing key is 403 and not 404. | Nodes need that right, though they never list. |
| Directory buckets take no path-style requests, and list in no order. | They are refused. |

We began with the AWS SDK's client, and [kept only its signer](the-cost-of-archiving.md).

## Torture

Each run had 8 cores, and ended with a restore. With trimming, the scenario and seeds 6 and 8 passed (31 faults). Seed 7 broke no rule of safety,
and stalled a shard for 43 s. A retry of a trimmed append needed a store that lied. The Java client took its `unavailable` for a shard with no
leader, and held every other append of that shard behind it. The refusal now says that only the archive has failed. A test with a mock covers that.

With a slow and a full store added, the scenario passed twice, and so did seeds 7, 21, 31 and 32: 166 faults in all. The last two drew mostly on the store's faults and bad disks.
