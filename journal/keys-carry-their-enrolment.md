# Each seal carries its key's enrolment

**Problem.** A verifier must know a key before it meets a signature by it, or a rotation stalls commits. The starting
design publishes a key in every roster, then signs with it, then retires the old one. A node's shards reach the first
step at different times, so a flush needs one seal for each key in use, and a node restored with only a retired key
needs a separate path that works without a quorum.

**Options**, weighed on paper:

| | Cost | Edge cases |
|---|---|---|
| Keys in rosters | two roster entries a shard for each rotation | two seals a flush; re-enrolment is a second mechanism |
| Keys in the directory, named by (node, epoch) | none on the hot path | a vote by a key that the receiver has not heard of makes an election wait for a relay |
| The authority's enrolment inside each seal | 98 bytes a run, about 4% of a 2 KB append | none found |

**Choice.** The third. A roster holds only a *floor* for each member. A node signs with a new key the moment it has one;
retiring the old key is one roster entry that raises the floor, so validity still goes by log position. Re-enrolment is
the same enrolment handed straight to the node.

**What it needed.** A retired authority could enrol a key with a huge epoch, above any floor. So keys are ranked by
(authority epoch, node epoch), and one floor retires both old keys and old authorities.

**A trap.** A term outlives the keys that elected it, since rotation causes no election. So term proofs are judged against
the floors in the shard's log at the term's first entry, and only links, fresh votes and checkpoints against the
directory's newest floors.
