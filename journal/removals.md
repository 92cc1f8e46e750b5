# Removals and holds are approved before they are proposed

Erasure is not finished, and nothing in the product makes a removal or a hold. This entry has the design, and says which parts exist.

## The problem

A removal destroys data on purpose. One member may lie, so the leader's word cannot be enough. A hold that has been acknowledged must stop
every later removal. And a shard may see a million erased streams, which must cost its appends nothing.

## Who judges an order

These options were compared by argument. None was measured.

| Option | Verdict |
|---|---|
| The entry carries the signed order, and each follower checks it against its directory. | This was the first plan. But a key can be revoked after its order was proposed. Followers would then refuse an entry that the leader cannot take back, or that has already committed. |
| The same, but a revoked key still counts. | A lying leader could use a revoked key for ever, or replay an order that was once refused under a hold. Retention would also need a second mechanism, for clocks. |
| Every removal commits, and has no effect if a hold precedes it. | A committed removal would no longer prove that a body may be missing. |
| **A majority seals the removal first, and followers check only the seals.** | Chosen. Rights, clocks and holds are judged once. The rule for taking the entry depends only on the log. It costs a round trip and a signature at each member. |

```
Body      = Ruling, timeMillis number, control number, approvals list<Seal>
Ruling    = u8 7, Removal  |  u8 8, Hold
Removal   = tenantId id, tenant string, Scope, orderedBy string
Scope     = u8 0, stream string  |  u8 1, prefix string, through number  |  u8 2 (the tenant)
Hold      = tenantId id, tenant string, hold id, prefix string, held bool

bodyDigest = H("hw4.ruling", Body)
approved   = H("hw4.approval", cluster, shard, term number, control number, Ruling)
```

A lying leader could gather approvals, let a hold commit, and use them afterwards. So an approval names the shard's newest control entry, and is void after
the next. A hold may be acknowledged only once a control entry after it has committed. Every replica already knows its newest control entry through restarts,
truncations and trims, so consensus needs no new state.

## What a replica keeps

An erased stream is a head in the index, with a version that no event has and the index of the removal. An append reads its stream's head anyway. Holds in
force, deleted tenants and the furthest expiry of each prefix are one small value in memory (`Rulings`), which the manifest and each base store.
It grows with the number of a shard's deleted tenants, and not with its erased streams.

## What remains

The encodings, the rule for what a removal covers, the follower's checks and the store's state exist. The rest must be built in this order.

1. **Volumes** cannot hold these entries yet: `TenantVolume` fails on one. They belong in the chain. `BaseBuilder` must add each to the base's `Rulings`, and write the heads of erased streams.
   Exports and `ChainAudit` must take them too, and they must count as worth archiving.
2. **Reads and appends** must answer `erased` for such a head before they do any arithmetic with its version. Feeds and listings must report the gap.
3. **The round of approvals**, only at level 4. A member seals only if it may answer for the shard, has committed the named control entry, has a fresh directory, and finds no hold there or in its log.
   The leader writes a control entry after each hold. `Proposer` must note a proposed erasure as a change of its stream, or an append could go on an older lookup.
4. **Orders.** An erasure is signed by the caller's key, with its time and the directory version that the caller knew. A member refuses one that is over ten minutes old, or from
   before the release of a hold that covers it. It approves a release only if the directory records that very hold as released. So a hold that a recovered directory has lost stays in force on the shard.
   A hold that the shard has lost still stops approvals through the directory, and the leader writes it again. If both have lost it, the operator must place it again.

A removal's token must make a read wait for it, as an append's does. A read with an older token may still be served by a replica that has yet to commit the removal.
