# Format 2: metadata, and a salt for each event

## The problem

Users had nowhere to put a trace id or an actor. Inside `data` it made a retry from a new process an `id_conflict`.

A batch of format 1 also has one salt. A receipt holds that salt and the digests of the other events, so its holder can
test a guess at any of them. For the same reason no event could be erased: while a sibling keeps the salt, a short event can
be guessed from its digest. `BatchFormatsTest` makes that guess, which works on format 1 and fails on format 2.

## The layout

The salt goes in front of each event, and the metadata after it. An event's digest is then a tag and one stretch of the stored bytes.
The batch's digest is of the names and the events' digests, so an archive can keep those apart from the events. The entry's
header and hash did not change, and another tenant's header in an export does not show its format.

An entry of one event without metadata is one byte longer than in format 1, and each further event adds 17. With a UUID for an id,
a 2 KB event's entry has about 150 bytes beside its data, by count: 11 KB for five replicas, before the log's records and padding.

| Option | For | Against | |
|---|---|---|---|
| Fold a lone event into the batch's digest | One call of six, and about one compression of 43 | An erased event would take its stream and version with it, and a rebuilt index needs them | No |
| Keep the id outside the salted part | An erased id could still be found after a rebuild | Ids hold names and addresses too, and a receipt would need its siblings' ids | No |
| Store one seed, and derive the salts | 16 bytes less for each further event | An erased event's salt could be derived again | No |
| Derive the salts from a seed that is not stored | One draw for an append, as before | A hash for each event at the leader, unless there is only one | **Yes** |
| Parse metadata at the client port | Readers could rely on it | A JSON parser on the append path, and a hostile leader can store anything anyway | No |

So metadata is treated as JSON data is. The three interfaces refuse what is not an object, and HTTP checks again on the way out
and falls back to `metadata_base64`.

Nothing is erased yet. That needs an encoding for an event that is only its digest, and a decision on whether its id's index
key stays. Neither changes a hash.

## Index keys stay SHA-256

The plan was a keyed hash for the two index keys. `java bench/IndexKeys.java` (in commit `8b61f045`) on an idle AMD EPYC with SHA instructions, JDK 25, for
an entry of one 2 KB event; the median and range of six runs:

| Hashes | Calls | Compressions | ns |
|---|---|---|---|
| The event's digest | 1 | 34 | 1,430 (1,419 to 1,448) |
| Body, owner tag and entry | 3 | 6 | 370 (364 to 432) |
| Two keys by SHA-256 | 2 | 3 | 230 (209 to 331) |
| Two keys by SipHash-2-4-128 | 2 | | 72 (67 to 95) |

SipHash is three times as fast, and saves 0.16 µs on a replica: 0.8 µs for five, about 1% of the 75 µs that we aim for. This is a
tight loop, and neither was measured inside a node.

**Wrong guess.** The tenant's id looked like the key, and a comment in the code called it secret. But every receipt shows it to the
tenant. SHA-256 resists collisions all the same, and SipHash with a known key promises nothing. A collision makes the index point at
another stream's entry, which a node takes for damage. So it would need a new secret. One for each node would have to reach every
place that decodes an entry, and members could no longer compare an index, which an archive needs. One for the cluster would have to be
issued to clusters that exist. We kept SHA-256, so no index is rebuilt. Look again if hashing ever leads the profile.

## Checks

`BodyLayout` is the one reader of a batch's bytes, for blocks and single entries, and `BatchFormat` the one writer. Blocks hold
only format 2. Format 1 travels as sealed batches, which is how catch-up, moves and repairs already carry entries.

Both checkers had taken a retry to be an equal event. The simulator's now compares without metadata to judge a retry, and with it to
judge what was written and read. In torture, only a read or the answer to the attempt that wrote fixes an event's metadata, since the
answer to a duplicate says nothing of it.
