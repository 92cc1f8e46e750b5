package dev.hawser.peer.gate;

import dev.hawser.api.Limits;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.trust.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a section of an entry says of its events, whether it came in a block, a run or a sealed batch, and the gate's one rule for that. */
final class Claim {
    private Claim() {}

    /** Only an entry of {@code ledTerm} has its tenant checked. That is the term which the sender claims to lead, or 0. */
    static @Nullable Rejection check(Block block, int entry, Membership membership, long ledTerm) {
        int shard = block.shard(entry);
        Rejection rejection = null;
        for (int section = 0; section < block.sections(entry) && rejection == null; section++) {
            rejection = checkNumbers(shard, block.index(entry), section,
                    block.firstVersion(entry, section) + block.events(entry, section) - 1);
            if (rejection == null && mustBelong(block.term(entry), ledTerm) && !membership.belongs(shard,
                    block.tenantId(entry), block.tenant(entry), block.stream(entry, section))) {
                rejection = Rejection.WRONG_SHARD;
            }
        }
        return rejection;
    }

    static @Nullable Rejection check(Entry entry, Membership membership, long ledTerm) {
        List<EventBatch> sections = entry.body().sections();
        Rejection rejection = entry.body().hasStubs() ? Rejection.MALFORMED : null;
        for (int section = 0; section < sections.size() && rejection == null; section++) {
            rejection = checkNumbers(entry.shard(), entry.index(), section, sections.get(section).lastVersion());
            if (rejection == null && mustBelong(entry.term(), ledTerm)
                    && !membership.belongs(entry.shard(), sections.get(section).unsequenced())) {
                rejection = Rejection.WRONG_SHARD;
            }
        }
        return rejection;
    }

    private static @Nullable Rejection checkNumbers(int shard, long index, int section, long lastVersion) {
        if (shard == Shards.DIRECTORY && section > 0) {
            return Rejection.MALFORMED;
        }
        // Later leaders count on from a version, so it must leave them room for as long as the log can grow.
        return (lastVersion - 1) / Limits.APPEND_EVENTS >= index ? Rejection.MALFORMED : null;
    }

    /** An earlier term's entry may have committed before its tenant was known, so it has to be let through. */
    private static boolean mustBelong(long term, long ledTerm) {
        return term == ledTerm;
    }
}
