package dev.hawser.peer.gate;

import dev.hawser.api.Limits;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.trust.Membership;
import dev.hawser.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** What an entry says of its events, whether it came in a block, a run or a sealed batch, and the gate's one rule for that. */
record Claim(int shard, long term, long index, long lastVersion, Id128 tenantId, String tenant, String stream) {
    static Claim of(Block block, int entry) {
        WireReader names = block.names(entry);
        return new Claim(block.shard(entry), block.term(entry), block.index(entry),
                block.firstVersion(entry) + block.events(entry) - 1, block.tenantId(entry), names.string(),
                names.string());
    }

    static Claim of(Entry entry, EventBatch events) {
        UnsequencedAppend append = events.unsequenced();
        return new Claim(entry.shard(), entry.term(), entry.index(), events.lastVersion(), append.tenantId(),
                append.tenant(), append.stream());
    }

    /** {@code ledTerm} is the term that the sender claims to lead, or 0. */
    @Nullable
    Rejection check(Membership membership, long ledTerm) {
        // Later leaders count on from a version, so it must leave them room for as long as the log can grow.
        if ((lastVersion - 1) / Limits.APPEND_EVENTS >= index) {
            return Rejection.MALFORMED;
        }
        // An earlier term's entry may have committed before its tenant was known, so it has to be let through.
        return term != ledTerm || membership.belongs(shard, tenantId, tenant, stream) ? null : Rejection.WRONG_SHARD;
    }
}
