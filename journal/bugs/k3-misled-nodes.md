# K3: what retired keys leave behind at a node that had not heard

- **Found by.** The simulator's thief, and a model's review. The row has three parts.

## A shard waited for a vouch: fixed

- **How it showed.** With the simulator's vouch taken away, 6 of the first 600 thief seeds never recovered.
- **Cause.** The misled member could not ack the leader's entries, and did not stand aside, since it still counted. The others had restarted, so they could commit nothing without it, and so could not
  sign the proof that would make it drop its log.
- **Fix.** A replica in doubt, whose leader has another entry in the place of a committed one, gives up its seat (`LogAudit`). That is always safe. Everyone then elects, it stands aside, and the proof follows.
- **Tests.** `MisledReplicaTest.aShardNeedsNoVouchThoughTheOthersHaveRestarted`. The same 600 seeds pass with no vouch.
- **Cost.** None without a forgery.

## A false directory is not replaced: open

The node stops serving, an alarm names it, and emptying its data folder mends it. No code was tried, since no rule at that node is safe. Retired keys can forge reports of absence and finished moves, and replay
orders. The result has the same form as a true history that [a put-back lost](h3-recoveries-leave-shards-dead.md#the-late-starter-cannot-be-fixed), once the others have rotated their keys. There the node has the only
record of those orders, and perhaps of events under those generations. Only an operator knows which it is. A repair for forgeries that change nothing would be safe, and any thief would avoid it.

That argument is older than set-aside files, and is no proof now. It shows only that the node cannot know which copy is true. `DirectoryRewind` gives up a copy and loses nothing: it logs the orders, and `LostMoves` sets the events aside.
It could do the same when most of the directory's members, by the last entry that both copies share, serve another. But the true copy may be the node's own, with a revocation or a retirement that the others lost, and today's alarm is the only sign of that.
So it would need to keep an alarm until an operator has seen those orders. This is not built. It needs no new format: heartbeats already show each peer's position, and `giveUpDirectory` exists.

`PinnedDirectoryTest.aNodeWithAFalseCopyStopsServingAndAnEmptyDiskMendsIt` shows it, as a known bug. Until it hears, such a node can be misled, which is
why the retirement stays incomplete and names it.

## Voters of 48d06e0 can elect a forged tail: cannot be fixed

The rule is in the voter, and that build is released. The candidate may be of the same build. Such nodes cannot run once the level has risen.
