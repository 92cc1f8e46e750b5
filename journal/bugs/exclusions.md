# The manual's exclusions that narrowed the brief

A model listed the caveats of `b6150dae` that promised less than the brief. This is what became of each.

| Exclusion | State | Where |
|---|---|---|
| Directory members may be shown a caller's pass before the upgrade | Fixed | [K1](k1-pass-shown-at-level-1.md) |
| A restored `first-boot` makes a lost disk pass for new | Fixed | [K8](k8-first-boot-put-back.md) |
| Nodes only sample the archive before it is the only copy | Fixed. That it cannot be turned off stays, since it is the only copy. | [L7](l7-damage-is-trimmed.md) |
| A restore accepts ends that retired keys signed | Fixed | [L11](l11-restore-takes-revoked-copy.md) |
| In an outage of the store, appends with random ids fail and new replicas wait | Fixed for Hawser's own ids and for replicas. A caller's random id may equal an archived one, so that append must still be refused. | [H13](h13-generated-ids-need-the-archive.md), [K15](k15-new-replica-waits-for-the-store.md) |
| A flood of handshakes competes with new hosts | Fixed, but for addresses that each try once, which is impossible | [S8](s8-one-host-shuts-out-others.md) |
| Rejected frames can cause resends, end trust in a key, and apply true deltas | Not a breach: none rests on the false part | [K20](k20-the-manual-against-itself.md) |
| Former members' keys can sign receipts; the operator's own certificate outlives a removal; so does any, at a client that checks no revocation | Impossible | [K7](k7-keys-that-outlive-a-removal.md) |
| A past majority's keys can stop a client that also hears honest nodes | Impossible: each side's proof can retire the other's signers, so to choose is to risk a wrong answer. A current profile ends it. | [Client trust](../client-trust.md#still-a-lease-from-the-shards-majority), `TrustTest` |
| A false copy of the directory needs an operator | No safe rule exists | [K3](k3-misled-nodes.md) |
| A cursor of 0.1.0 has no hash | Impossible. The 32 bits of later ones miss one changed history in four billion. | [K8](k8-cursor-of-0.1.0-after-a-put-back.md) |
| A provisioner learns which names are taken | Impossible while it chooses names in one space: a refusal must differ from a creation. It learns nothing else of that tenant. | |
| A needed member's long backlog stalls its shard | Known issue | [K15](k15-long-backlogs-and-bases.md) |
| A pressing tenant slows its neighbours | Fixed in part, and a known issue | [K16](k16-new-connections-read-out-of-turn.md) |
| A second fault, or 300 moves on eight cores, stalls shards | Traced to a lack of cores | [K13](k13-stalls-after-a-power-cut.md), [K16](k16-stalls-outside-any-fault.md) |
| Only 0.1.0 ran on 600 machines | Still so. No such machines were at hand. | |
