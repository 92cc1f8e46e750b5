# Rereading the caveats

The rule: a warning that allows a wrong answer, a loss, a leak or an unbounded cost under default settings is a bug. A
model went through the known gaps, the manual and the commands' help with it. None of this is a measured trade-off.

## Fixed

| Gap | What it allowed | Fix | Test |
|---|---|---|---|
| Only the command checked that a shard can spare a node | **Loss.** Three `node remove` commands at once each saw five members, and a removal is for good. | The order names the version that was checked, and is refused if another removal came after. Every node also refuses one that leaves a majority removed. | `aRemovalIsRefusedIfAnother...`, `onlyForceRemoves...` |
| A client believed the version of its routes | **Wrong answers and a leak.** One node could name the highest version, retire all the others, and keep the client's requests after its own key was revoked. | Routes change when two nodes give the same ones. | `oneNodesRoutesHide...`, `twoSeedsOverrule...` |
| A vouch did nothing for a replica that had drawn a new nonce | **A wrong answer** to the operator: the command counted such replicas as vouched for, and the shard stayed down. | The statement carries a fresh nonce for them, and works once. The command prints the node's own count. | `aReplicaThatLostItsSeat...` |
| A seal under an authority not yet heard of counted as `bad_signature` | A critical alert in a routine rotation | `unknown_authority` | `aSealUnderAnAuthority...` |
| The same alert fired on `broken_chain` | The same, after an ordinary failover: 12 of 1,500 simulator seeds with no liar | It is out of the alert, as is `conflict`, which by reading has the same cause. The simulator now fails on every reason that the alert names. | `NoFalseAlarms` |
| Each copy of a report was appended to the directory until the first was applied | **Cost.** One key could add 1,024 records a second to a log that every node keeps. | One record a second for each subject | `copiesOfOneReport...` |

**Removal.** Having the directory's leader gather the members' standing would only repeat the command's check, and no
other node could verify it. A node that crashes just after the check is no different from one that crashes just after
the commit. Only a second removal is both fatal and visible in the log.

**Routes.** Signed routes would be best, but they are derived from the whole directory log, which a client cannot replay.
Letting any later answer replace the routes would let a removed node undo its own removal. Two witnesses cost a second
request when the routes change. The first routes still rest on one seed; after three failures to confirm them the client
also asks the seeds that they retire, which shows those seeds its key.

**Vouching.** Taking the boot's nonce up again is simpler, but the committed roster may still seat it while a later entry
gives the seat to a twin, and the replica would then count itself sure.

## Second pass

Another model went through the table of fields and the manual again, after the speed and scale work.

| Gap | What it allowed | Fix | Test |
|---|---|---|---|
| The client never repeated a call to a named node, and could send one on a connection that it had just closed | After a rotation, `status` failed with "shows a retired key" | Queries are asked again, and a call waits for the next connection | `aQueryOnAConnection...`, `anOperationIsNotSent...` |
| Commands took the directory, an outcome, a list and a shard's roster from one node | **Wrong answers:** a revocation, removal, rotation or move reported as done | [Two witnesses](two-witnesses.md) | `LyingMemberTest`, `oneReplicaCannotReport...` |
| `keys revoke` and `keys rotate` believed a node about its own key | A node could **veto its own revocation**, or everyone's rotation, by naming a rank that got the order refused | An impossible rank is ignored, and `keys enrol` records its key in the directory | `itCannotEscapeARevocation...` |
| A revoked node stayed a seed of the admin profile | **A leak:** the next command could show it the admin credential, even a new one | `keys revoke` drops the seed | `keysRotateAndAreRevoked...` |
| A leader's entries that never commit used its followers' heap | One key could stop whole nodes | [A ration for each sender](uncommitted-tails.md) | `LongTailsTest` |
| Reports followed the distances in pulses | A node that claimed distance 0 drew all reports around it, and could hold up moves for good | One in three also goes by the overlay's map, with random detours | `reportsGetPastANode...` |
| A link that was cut with half a frame read looked like one that had sent a long hello | An honest peer counted as `oversized` | Only a link that was never admitted is held to that size | `aLinkThatIsCutHalfway...` |

Routing every report by the map would have removed the field from pulses. But the map does not know which nodes are down,
and we could not try it on hundreds of nodes, so the way that was measured there stays.

## Kept

| Caveat | Why |
|---|---|
| A bundle restored with its `first-boot` file makes an empty disk look new | Such a replica is unsure, so it is one more old disk, within the minority that P8 allows. |
| One node's pulse slows its peers' resends to one in 3 s | An honest congested node needs the same, and it matters only after a message is lost. |
| Profiles go on trusting a stolen authority | A client has nothing else to tell the thief's successor from the real one. |
| Two `keys revoke` commands at once can stop a shard | `keys enrol` undoes it, and nothing is lost. |
| A needed member whose unprovable backlog exceeds its ration stalls the shard | It takes two other members down, a change of term and 240,000 entries missed, which at 61 a second is six times the repair grace. The cure is a tail kept on disk, in both the store and the chain. Checkpoints made ahead of need would die with the leader that held them. It loses nothing, and an alarm names the remedy. |
| `--force` and `--accept-loss` lose data | They are not defaults, and say so. A forced removal is marked in `audit`. |

## A retired seed saw the key

A review found that a new client sent its key with its first request for routes, to a seed that it knew only by a
certificate. A removed node keeps its certificate, and stays in every profile made before the removal.

| Option | |
|---|---|
| Say so in the promises | Done at first. It is a leak under default settings, so that was no fix. |
| Prove the key without showing it | Nodes store a hash of each key, so a removed node could undo any exchange built on that. It needs signing keys as credentials, a new stored format, and does nothing for HTTPS. Not built then. The stored format turned out to need no change: see [passes](passes.md). |
| Ask for routes without the key, until two nodes give the same | Built. It costs a second handshake, which most clients need anyway, and shows the nodes' addresses to anyone with a client certificate. |

## Third pass

A third model compared the table with the code, field by field.

| Gap | What it allowed | Fix | Test |
|---|---|---|---|
| Every node that was asked saw the key | **A leak** of all tenants to one member's key, or a removed seed's | [Passes](passes.md) | `PassTest` |
| Routes left removed nodes out, and a client takes the word of a node newer than all in its routes | **Wrong answers and a leak.** While the others were unreachable, the removed node with the highest id took the client over and acknowledged an append. The client's tests missed it, since their mock did list removed nodes. | Routes list them, with no valid key | `RemovedSeedTest` |
| A node that was cut off honoured a revoked key for ever | **A leak** of what that node holds | It turns clients away after `repair-grace` | `CutOffTest` |
| That first fix gave a frozen node a new grace as it woke, and served again at the first pulse after a partition. The independent check found both on real processes. | The same leak, for longer | Frozen time counts, and the node first fetches the orders that it missed | `CutOffTest` |
| Torture used only the admin profile | The check of routes never ran under faults | It uses a tenant's setup, and new clients | |

**The cut-off node.** We had thought that the only cure was for reads to wait for the directory. But a shard's majority is
enough to show that a node is in touch. The price is that the survivors of a lost majority stop serving token reads too. A
few seconds would bound the leak better, and make every short partition an outage for reads. The repair grace is when the
others give the node up, and needs no new setting.

## Reports that began beside the liar

`reportsGetPastANode...` plays one seed, and went red when unrelated changes moved its random draws. We suspected the pacing of
records and the new rule for retirements; it was neither. A node whose only shortest way was the liar got one report in twenty past
it, since only a detour left that way. A report's first step by the map is now to any peer.

| Simulated seconds until 16 keys are retired | Median | Worst | Over 60 s |
|---|---|---|---|
| Before, 60 seeds | 23 | 133 | 8 |
| **First step to any peer,** 100 seeds | 11 | 23 | 0 |
| That, and every report also by the map, 100 seeds | 4 | 9 | 0 |

The last would send half as many reports again, by calculation, in every cluster that has no liar.
