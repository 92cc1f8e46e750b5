package dev.hawser.peer.gate;

import dev.hawser.api.Limits;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.trust.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a section of an entry says of its events, whether it came in a block, a run or a sealed batch, and the gate's one rule for that. */
record Claim(int shard, long term, long index, int section, long lastVersion, Id128 tenantId, String tenant,
        String stream) {
    static @Nullable Rejection check(Block block, int entry, Membership membership, long ledTerm) {
        String tenant = block.tenant(entry);
        Rejection rejection = null;
        for (int section = 0; section < block.sections(entry) && rejection == null; section++) {
            rejection = new Claim(block.shard(entry), block.term(entry), block.index(entry), section,
                    block.firstVersion(entry, section) + block.events(entry, section) - 1, block.tenantId(entry),
                    tenant,
                    block.stream(entry, section)).check(membership, ledTerm);
        }
        return rejection;
    }

    static @Nullable Rejection check(Entry entry, Membership membership, long ledTerm) {
        List<EventBatch> sections = entry.body().sections();
        Rejection rejection = null;
        for (int section = 0; section < sections.size() && rejection == null; section++) {
            UnsequencedAppend append = sections.get(section).unsequenced();
            rejection = new Claim(entry.shard(), entry.term(), entry.index(), section,
                    sections.get(section).lastVersion(),
                    append.tenantId(), append.tenant(), append.stream()).check(membership, ledTerm);
        }
        return rejection;
    }

    /** {@code ledTerm} is the term that the sender claims to lead, or 0. */
    private @Nullable Rejection check(Membership membership, long ledTerm) {
        if (shard == Shards.DIRECTORY && section > 0) {
            return Rejection.MALFORMED;
        }
        // Later leaders count on from a version, so it must leave them room for as long as the log can grow.
        if ((lastVersion - 1) / Limits.APPEND_EVENTS >= index) {
            return Rejection.MALFORMED;
        }
        // An earlier term's entry may have committed before its tenant was known, so it has to be let through.
        return term != ledTerm || membership.belongs(shard, tenantId, tenant, stream) ? null : Rejection.WRONG_SHARD;
    }
}
