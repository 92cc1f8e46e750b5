# Bugs found by the simulator

The engine had passed a five-node smoke test when the [simulator](../docs/internals/testing.md) first ran it. Of the first 300
seeds, 10 failed, all for one reason. After that, failures came at about one seed in 2,000, and then one in 10,000.
Seed numbers belong to the commit before each fix.

## Two histories

Seed 58041 was the one safety failure that needed no liar, and it came after more than 100,000 runs without one. A shard
moved off two nodes, which deleted their replicas, and was then ordered back onto them. Their new replicas were blank,
as an emptied disk is. Two other old members had missed the move, and the fifth came back from an old disk. All five
were present and only two were blank, so the all-members rule let the old generation elect a leader without the newer
commits. Only one disk had been lost, but three members had forgotten. The design's "a replica id is never reused" was
meant to prevent this; the build had replaced it with nonces, which say nothing of an earlier generation.

`nodesThatLeftAShardAndCameBackDoNotReviveItsOldMembers` scripts it, and showed a second way in: a stale leader that
never stood down seats the blank replicas and commits over the real log. Now a replica refuses to vote in a generation
older than the one that its directory shows as settled, and a blank one acks there with a nonce that is never counted.
If the nodes that left also lose their directory copies, they are lost disks of the old generation, and count towards
its minority.

## Wrong answers and forgeries

| Found by | Cause | Fix |
|---|---|---|
| Hostile seeds 99, 151, 422 (10 of 1,500): a fresh read missed a commit | A read round took a member's position on trust if it was low. Ids counted up, so an old answer with the next id also passed. One member could make a stale read look fresh. | An answer counts only if its hash is in the reader's log. Round ids are random. |
| Reading the code while writing the liar; `aCopyUnderAnotherMembersSealRepairsNothing` | A repair checked a copy's hashes, which do not cover its seal. Any member could have its own seal stored on the run, which could then not be sent on or audited. | The seal must be by the leader that the term's first entry names. |
| Seed 5: an entry was stored under a retired key | A leader whose key was revoked wrote that into its own roster, and went on sealing. | It leaves its own floor until it has a newer key. A member whose key the log has retired does not stand. |
| `aForgedEntry...`: an alarm named the honest leader | A replica that had taken an entry from a stolen key, and had not yet seen the retirement, took the real leader's entry for equivocation. It could ban the new key. | A conflict with an older key's entry waits for the directory, and blames nobody. |

## Shards that stayed down

| Found by | Cause | Fix |
|---|---|---|
| Seed 895; then 5301, 5457, 13344 | A node took up a key under a new authority while the order naming that authority was on no disk, or only on its own. After a power loss or an emptied disk, nobody could check its votes, and the directory could not publish the order again. | A key waits until a majority of some shard has synced the order. The first fix waited only for the node's own disk; the later seeds broke it. |
| Seed 95392 | The same by another road: `keys enrol` used an authority that only one disk knew of. | It uses the newest authority that some node's floor is already under. That fix then issued keys below the floor (seeds 2637, 21434), so a new key's epoch is now above the floor's too. |
| Seed 14875 | A catch-up already under way sent a leaving member the entry that removed it, and the leader lost its own copy in a crash. The leaver had the longest log and no seat, so it neither voted nor stood. | A catch-up stops when its member leaves the roster. |
| Seed 7447 | A truncation that removed a replica's uncommitted seat made it draw a new nonce, which a vouch for its boot did not cover. | Only a seat taken by a later entry does that. |
| Seeds 13184, 14393, 12546 | A new member said it was sure before its disk stopped saying blank. It was made a voter, restarted as blank, and left its set without a quorum. | It becomes sure after that write is synced. |
| Seed 12072 | Pre-votes cast under a joint roster moved members to the next term. The one member that had committed the final roster refused that proof as out of date, and was needed. | Pre-votes for the term after the commit's are followed whatever their roster. Older rosters can reach no further. |
| Seed 10227 | A bit flipped in an uncommitted entry that only the leader held. It could neither send nor repair it, and its longer log won every election. | When no peer supplies it for ten seconds, the leader gives up that tail and becomes blank. |
| Seed 7818 | Damage left a saved pre-vote proof beside a log of the same term. The real proof was then refused, since the log had retired its keys. | At start, the log's proof wins a tie. |
| Seed 488 | A late ack from a member's previous boot told the leader of an idle shard that it had caught up. | An unsure follower repeats its ack. |
| Hostile seeds 72, 79; `aLeaderThatSignsTwoEntries...` | A follower held a leader dismissed for the rest of the term, after a false resignation or after the leader was re-enrolled. | A resignation expires while pulses contradict it. A new key is heard afresh. |
| Seed 54830 | Caused by the fix for seed 5: a leader with a new key did not come back to write its floor. | It plans its roster again when its key changes. |
| Clients, seed 771005 | The directory moved, and its next leader had missed the deltas of the move. It cut one of its own across them, which the new members sealed. That node had no proof of the handover, so no new client believed its routes. The rule had asked only that the old leader hold the proof. | Most new members must store it first, and a leader that lacks it waits up to 3 s for a peer's. A node that already lacks it is not mended. |

No seed found a fault in the store or in the directory's own logic, and Jazzer found nothing.

## The client

The simulator's first clients were raw: they picked nodes at random and believed what they heard. So the real client's
faults of trust in 0.1.0 were out of its sight. The [new client](client-trust.md) had passed its own tests and torture
against one liar when it first ran here. In its first 3,300 seeds it told no caller anything false. It
had these faults:

| Fault | Found by | Fix |
|---|---|---|
| Two liars of five could turn a tenant away, because a lookup's refusal stood on two nodes' word. | 17 of 3,000 seeds | It takes as many as make a majority of the directory. |
| After a lookup with a bad proof, the call waited for that node's routes. A liar withheld them for 4 s at a time, until the call ran out. | Seeds 701009388 and 702003760, after the others were fixed | The call goes on to the next node meanwhile. |
| An idle client took the first newer routes that it was offered. A retired majority signed a map with one member and a high version, so the honest member's proof looked old, and its hearing concerned a generation that was gone. | Suspected from reading, then a script | Until it has been in touch for a second, new routes start a survey, as for a new client. Nothing is sent or believed meanwhile. |
| The hearing after idleness held back requests but not replies, so a paused client believed a retired majority's ack. | Reading, then a planted bug that restores it | One rule for both. |
| The hearing ended when the honest member said that it had newer routes, if their proof had already been asked for. | The script for the fault above still failed | The second asker waits for the same answer. |
| A confirmation that was asked for before a pause counted as the member's hearing after it. | Reading, then a planted bug that restores it | A member is awaited until it answers a question from after the pause. |

We had hoped that seeds would find the retired majorities' tricks. They cannot: a seed must stay within what is always
promised, and these are promised only while an honest member answers within a second. Four of the six faults lay there.

For the forged routes we weighed a survey at every change of routes, which would stall every busy client at each of a
rebalance's moves, and undoing routes once an honest proof contradicts them, which comes after the request has gone.
The survey costs an idle client one round trip and up to one tick of 25 ms, and only if the directory has changed.

The hard part of the model was when a liar may lie. A shard's member is believed about data, so a false ack proves
nothing until the retirement is complete. `Expiries` works that out by the operator's rule, and liars keep requests until
then. A seat, unlike a key, can come back: if a repair seats an ex-member again after it has lied, the seed stops judging
what callers are told. The only false alarm was the model's: a client stayed on the far side of a scrapped twin's partition.

## Making seeds cheap

A seed took about 170 ms of CPU, and most of the profile was Ed25519 verification, since every node checks every
signature. The options were a switch in the product, stand-in keys, or remembering what the thread had signed. A switch
is what the design forbids, and stand-in keys change every hash, so that a seed would tell another story in the tests.
Remembering needs no change to the product and brought a seed to 35 to 50 ms.

## What the checks missed at first

A vouch was shown to peers once, so one that missed it never counted that node. A test on real processes found this. The
simulated operator vouches again every few seconds, which hid it. The vouch is now repeated, and a script loses the first.

Three of 27 planted bugs survived the first round.

- Committing an earlier term's entry by counting: every catch-up in a small run fitted one message, which also carried
  the new term's first entry. A script now forces a split, and one seed in 40 uses events of up to 250 KB.
- Counting an ack from an incarnation that had lost its seat: a twin gives up by itself as soon as it sees the roster. A
  script now sends that ack.
- Matching waiting appends by index: the engine also releases them when its term changes, so the patch changed nothing.
  It now removes both guards.

The first liar passed off other members' acks and votes as its own, and so broke P1 and elected two leaders. That is the
design's stated limit, not a bug, and the liar now stops short of it.

## Seeds that failed for the simulator's own faults

| Seeds, and their commit | What the trace showed | Fix |
|---|---|---|
| `--archive` 883011, `cc5743fb` | A member of a restored shard that misses its first election saves that it is empty, as it must. A power loss kept that unsynced save, and the check took it for a false loss. | `Durable` allows a loss that the replica itself saved. |
| `--archive` 9400748 and 9400988, `22e239fd` | The same member was not counted among the lost disks, so a forced removal or an old disk took the shard's majority. | `LossBudget` counts such founders as lost. It also allows no vouch for an unfounded shard while a disk is lost, so random faults no longer try that. |
| `--archive` 883027, `cc5743fb` | A frame that was sent under a choke at 5.8 s arrived at 79 s, long after the faults had ended. | `788742f8` |
| `--resize` 9400049 and 9400083, `22e239fd` | A batch's result waited for the others while its replica left the shard and an empty one joined. The check blamed the empty one. | `OldDisks` allows an append's answer if the node's replica was recovered during the call. |

The same run found one fault of the product's, in `--hostile` 9400212: a replica under audit asked the majority about a request that it then rejected (`audit-heeds-a-rejected-request`).
