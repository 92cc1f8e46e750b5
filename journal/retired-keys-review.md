# A review of the changes since format 2

A model that wrote none of the code read the changes since 48d06e0 for wrong answers, loss and leaks within the threat model. It is a
model-made review. It read retired keys, the directory's pin, the client's round, feeds and the rule for standing aside line by
line; of storage and of the certificates it read the main paths.

## Faults

Each of the first three failed a simulator script before its fix. The fourth was found by reading, and its test came with the fix. The fifth failed a test of the command first.

| Fault | Cause | Now |
|---|---|---|
| A node with a false directory served a revoked credential for as long as it ran, 30 s after the partition had healed. | Peers vouched for a copy by being no further on. The thief made the false copy the longer, so every honest peer vouched for it. | Heartbeats carry the hash at their version, and only a peer whose history the copy holds counts. The pin moves on the same evidence. |
| A replica kept a forged commit for good. | The audit looked only at present members, and only when their shard changed. A replica that heard of a move first, and of the old members' keys later, never looked. By reading, a forged log could also move itself past their generation. | Every rise of a floor is compared with every generation. |
| A misled leader that had heard of the retirement acknowledged a retry as a duplicate. | Reads waited for the audit, and "duplicate" did not. | It waits too. New appends do not. |
| A retirement, or a credential's revocation, counted a node with a false directory as having heard. | It compared versions. | The node must hold the position that a majority of the directory gives. |
| `keys revoke` completed before the logs had the floor, though a member had not heard. | It waited only for members that were silent to the operator. One can answer the operator and be cut off from its peers. | It waits for any member that has not heard. |

Options for the false directory:

| Option | Why not |
|---|---|
| Stop on a checkpoint that contradicts the copy | The false history can replay true orders that retire the signers of that checkpoint, or never learn of their generation. |
| Pull a delta from each peer and compare | The node would serve until it had asked, after each restart too. |
| Replace the copy | A minority of honest peers looks like liars, and the pin and floors were learned from the copy. An operator can tell. To empty a folder on peers' word would also let old keys erase honest nodes that have not heard. |
| **A hash in the heartbeat** | Chosen. It costs 32 bytes, and no message or state. |

While the thief stays connected with a majority of one of the node's shards, the node goes on serving that shard. The retirement then stays
incomplete, and names it. A heartbeat of release 48d06e0 has no hash, so between such a node and any other, only versions are compared, as before.

The wider audit costs a checkpoint at each start, for each replica of a shard that ever had a member whose key is retired. It was not measured.

## Voting by key before length

It holds. A leader seals on the loop with its newest key, never leads the same term after a restart, and nobody seals an entry twice. A run keeps the seal of its last entry.
So among true logs of one term, a later key means a longer log, and both orders agree: the usual proof stands, beside older voters and across rotations.
They differ only for a forged tail. Once the log has committed a floor, every majority has a voter whose last entry is under a later key. Voters of 48d06e0
can still elect a forged tail, as they could before.

## Read, and left

- A repair checks who sealed a patch, but not that key's floor at that place. It takes a current member that lies.
- A node with no shards answers `Confirm`. Its answer counts only in a generation that seats it, where the retirement's rule already
  takes it to go along with the thief until it has heard.
- After `keys rotate --all` a node that is down holds retirements up. Removing it needs only the others, and with two down the second removal completes both.
- Restoring every data folder from before a rotation also needs the profiles from before it. The manual left that out; it is now a test.
  A restore from before a removal was tried once, on six local nodes. The removed node has erased its keys and does not start, so its
  shards wait for `node vouch`. After that and a second `node remove` the cluster was healthy, with the copy's events.

## Found afterwards

| Fault | Found by | Now |
|---|---|---|
| Forged votes took a replica to a term that the others refuse, until its data folder was emptied. | the review | It starts again empty once a recovered majority without it has gone on refusing the proof (`TermAudit`). Taking the term back instead would take back its votes. |
| A forged tail that never committed stayed for good, and its leader sent 12 MiB at each round trip. Entries gave way only to one message that reached a later term, and the true log went on for longer in the forged one. | a thief's seed that never ended | Two entries for one place in one term prove a forgery, so a log that ends in a retired key gives way there. |
| One lying node stopped a client for good. It spoiled handovers of the directory that the client did not need and kept unchecked, so a witness with older routes could not be led to the newer, which looked like a contradiction. | an ordinary seed | The client checks the whole way from the genesis whenever the directory's generation changes. |

## Changed tests

They are as strict as before, with two remarks. The simulator now judges a retirement by the command's own rule, so only the thief can show that rule wrong.
And after a replica was misled its recovery may vouch, which hides a shard that would otherwise wait.

One script failed by chance: the removed leader's own entries reached the victim before the news, and it rightly accused that key. The script now holds them back.
