# Retired keys that made a majority

## The problem

A member missed two rotations, and both commands exited with 0. The two old keys sent it a block and two acks, which with
its own made three of five. It committed the forgery, and after the partition 41 of 200 token reads by a new client showed it.
It also raised an alarm against the honest leader, for signing two entries.

The command counted as liars only removed nodes and its own keys, and gave up where those were a majority by themselves. The
simulator had a stricter rule of its own, and no attacker who used retired keys against a *node*, so it agreed.

## One rule

`StaleMajorities` is now in `directory`, and both use it. Every node that ever had a key retired may lie.

| Option | Why not |
|---|---|
| Count only the keys that a silent node has missed | Nobody knows what it has heard, and a client with an old profile has heard none. |
| Refuse to serve unless a majority confirms each token read | That is a fresh read, and the thief confirms it too. |
| Wait for every node | With 600 nodes one is often down, and most have nothing to do with the key. |
| **Wait for those whom a majority with this key could mislead** | Chosen. |

Those are the members of every generation of a shard that the node was in, since a replica takes a checkpoint from any
generation; the directory's members; and, only if the node was one of those, every node, since all take their deltas.

**The price,** by calculation. After one `keys rotate --all`, every node has a retired key, so one silent believer is enough to hold
a retirement up. Of 600 nodes, a key has 4 to 16 shard peers, their predecessors and the directory's 5: one node that is down stops
some 2 to 4% of single retirements. It stops all those of the directory's own members. The order stands either way; only the
command's "complete" waits. A node that `keys revoke --node` cut off earlier counts as silent until it is enrolled or removed,
because the directory cannot tell it from one that was enrolled without a quorum.

Three paths had holes of their own:

- A node counted as having heard once it had applied the order. It now must have it on disk.
- `keys revoke` did not wait for the shards' logs, so a silent member could be fed a tail and then be elected. It now waits
  for them where a member is silent.
- A revocation cannot wait for its own node, which `keys enrol` brings back unaware. That node now serves nothing while
  its key is more than one ahead of its copy of the directory.

## A replica that was misled

A retirement can stay incomplete for long, so the replica must also mend itself. When it hears that a key of its shard is retired
it asks for a checkpoint on its last entry, and answers nobody until that or a later commit comes (`LogAudit`). If the doubt lasts it asks the
members for their entry at its commit, and asks for a checkpoint on one that differs. Only that proof makes it drop the log.
It uses no new message, so it works beside older nodes.

Wrong guesses:

- *Doubt only if the retired keys and the replica are a majority.* Two honest members that both missed the news need only one key.
- *Doubt until the log has committed the new floor.* That needs no state, but floors are written at the pace of background work, and
  reads would wait for it. The checkpoint takes one round trip, which reads wait out: a scripted rotation of all keys refuses none.
- *Drop the log when a majority holds another entry.* Two laggards and an old disk can hold the same stale tail.

The cost is one checkpoint for each replica of the node's shards at each retirement. It was not measured.

## What the thief found

Each tenth seed now has a `Thief`, who gets every retired key. Its first 300 seeds found two more faults, each with
**one** key whose retirement was complete:

| Seen as | Cause | Now |
|---|---|---|
| A leader without committed entries, in 3 seeds of 204 | Thirty forged entries made the silent member's log the longest of its term, and it was elected. | Within a term, a later key means a later entry. Voters compare keys before lengths. |
| A replica that never recovers | Its forged tail was longer than an idle leader's log, so nothing ever overwrote it. | A follower whose log ends in a retired key, past the leader's, asks again from its commit. |

Our first fix for the election only refused the forged candidate. That candidate still refused everyone else, which stopped an
election that needed all members.

## The pin

An emptied node replayed the directory under the keys of the genesis. `keys/trust` now names a position, and the node applies
only the chain that leads to it.

| Option | Why not |
|---|---|
| Apply as before, and stop if the pin is missed | One lie leaves the node stuck, with false floors in its bundle. |
| Hold the deltas in memory until they reach the pin | A liar chooses their size. |
| Fetch backwards from the pin | A new message. |
| **Follow the hashes first, then fetch again and apply** | Chosen. An emptied node fetches a directory of over 256 deltas or 1 MiB twice. |

The pin moves only when nodes, keys or the directory's members change, and only to a position that most peers have stored: it outlives
the disk, and a position that only this node had could keep it out of the very election that would publish it. Until then the
floors in the same file still close links and stop forwarding. Release 48d06e0 refuses an unknown line, so none is written below level 2.

A node with no shards still answers `Confirm`. It counts in no majority, and a client needs a seed's news of retirements most
when the seed holds nothing.

## Left open

- Retired keys of a majority of the *directory* can give a node that has not heard a false copy, which nothing replaces.
  [A review](retired-keys-review.md) found that the node then served on, and was counted as having heard.
- The proof of a contradiction needs a majority that counts. If others restarted meanwhile, the shard may need `node vouch`.
