package dev.hawser.engine.replicas;

import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import org.jspecify.annotations.Nullable;

/**
 * Who may have sealed a stored entry, by this node's own log.
 *
 * @param node the leader of its term, or 0 if that cannot be read
 * @param leastRank below which that node's keys are too old for the place
 */
record RightfulSealer(int node, long leastRank) {
    static final RightfulSealer UNKNOWN = new RightfulSealer(0, 0);

    /** For a peer's copy of the entry at {@code index}. It may wait for the disk, and throw {@link DamagedException}. */
    static RightfulSealer of(Loop loop, SealedBatch copy, long index) {
        if (loop.directory.hasApplied(copy.shard(), copy.end())) {
            return new RightfulSealer(copy.seal().node(), 0);
        }
        Entry opening = openingOf(loop.store, copy);
        if (opening == null || !(opening.body() instanceof ControlEntry control)) {
            return UNKNOWN;
        }
        int leader = control.proof().ballot().candidate();
        return new RightfulSealer(leader,
                loop.directory.isRetired(leader, copy.seal().signer().rank())
                        ? leastRank(loop.store, copy, index, leader, control)
                        : 0);
    }

    /** The first entry of the batch's term, or the base's control entry if that is of the same term. */
    private static @Nullable Entry openingOf(Store store, SealedBatch batch) {
        StoredBase stored = store.trims().base(batch.shard());
        if (stored != null && stored.base().control().term() == batch.first().term()) {
            return stored.base().control();
        }
        long opening = stored == null ? 1 : stored.trimmed().index() + 1;
        for (long end = batch.first().index(); opening < end;) {
            long middle = (opening + end) >>> 1;
            Store.Slot slot = store.slot(batch.shard(), middle);
            if (slot != null && slot.position().term() < batch.first().term()) {
                opening = middle + 1;
            } else {
                end = middle;
            }
        }
        return opening == batch.first().index() ? batch.first() : store.entry(batch.shard(), opening);
    }

    /**
     * A leader never goes back to an older key, and writes no floor above its own. So the nearest sound run before the entry
     * gives the bound, unless a damaged control entry lies between.
     */
    private static long leastRank(Store store, SealedBatch copy, long index, int leader, ControlEntry opening) {
        int shard = copy.shard();
        Store.Span span = store.span(shard, index);
        while (span != null && span.first() > 1) {
            long before = span.first() - 1;
            Store.Slot slot = store.slot(shard, before);
            if (slot == null || slot.position().term() != copy.first().term()) {
                break;
            }
            SealedBatch run = slot.owner() == 0 ? store.run(shard, before) : Repairs.runIfSound(store, shard, before);
            if (run != null && run.last().index() == before) {
                return run.seal().signer().rank();
            }
            span = store.span(shard, before);
        }
        // A base can be from later than the entries that are kept beside it.
        StoredBase stored = store.trims().base(shard);
        boolean later = stored != null && stored.base().control().term() == copy.first().term()
                && stored.base().control().index() > index;
        Configuration.Member seat = opening.configuration().member(leader);
        return later || seat == null ? 0 : seat.keyFloor();
    }
}
