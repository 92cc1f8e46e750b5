package dev.hawser.engine.archive;

import dev.hawser.engine.archive.Unarchived.Look;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A leader's job: finds in its own log the age and the size of what a restore would lose. It goes on from the last look. */
final class LagMeter implements Supplier<@Nullable Look> {
    private static final int STEP_ENTRIES = 4096;
    private static final int SAMPLES = 256;

    private final Store store;
    private final int shard;
    private final LongSupplier published;
    private final long committed;
    private final long mostCounted;
    private Look look;
    private boolean begun;

    /**
     * @param published gives the last index that a restore would have
     * @param mostCounted bytes; the size of any entries past those is estimated from samples
     */
    LagMeter(Store store, int shard, Look last, LongSupplier published, long committed, long mostCounted) {
        this.store = store;
        this.shard = shard;
        look = last;
        this.published = published;
        this.committed = committed;
        this.mostCounted = mostCounted;
    }

    @Override
    public @Nullable Look get() {
        if (!begun) {
            begun = true;
            long after = published.getAsLong();
            look = look.after() == after ? look : Look.withNoEvent(after, after);
            look = look.hasEvent() ? look : findEvent();
        }
        if (!look.hasEvent()) {
            return look;
        }
        long index = look.size().counted();
        long bytes = look.size().countedBytes();
        for (long until = Math.min(committed, index + STEP_ENTRIES); index < until && bytes < mostCounted;) {
            bytes += store.trims().storedBytes(shard, ++index);
        }
        boolean done = index >= committed || bytes >= mostCounted;
        look = new Look(look.after(), look.through(), look.firstEventMillis(),
                new Unarchived.Size(index, bytes, committed, bytes + (done ? estimateAfter(index) : 0)));
        return done ? look : null;
    }

    /** Each certificate is itself an entry, so an idle shard must not be archived for that alone. */
    private Look findEvent() {
        // What is trimmed has been published.
        for (long index = Math.max(look.through(), store.trims().trimmed(shard)) + 1; index <= committed; index++) {
            Entry entry = store.entry(shard, index);
            if (entry == null) {
                throw new DamagedException(shard, 0); // The replica has been dropped.
            } else if (entry.body() instanceof EventsBody first) {
                return new Look(look.after(), index - 1, first.timeMillis(), Unarchived.Size.noneThrough(index - 1));
            } else if (entry.body() instanceof RulingEntry first
                    && (first.ruling() instanceof Removal || first.ruling() instanceof Hold)) {
                return new Look(look.after(), index - 1, first.timeMillis(), Unarchived.Size.noneThrough(index - 1));
            }
        }
        return Look.withNoEvent(look.after(), committed);
    }

    private long estimateAfter(long counted) {
        long stride = Math.max(1, Math.ceilDiv(committed - counted, SAMPLES));
        long bytes = 0;
        for (long index = counted + 1; index <= committed; index += stride) {
            bytes += store.trims().storedBytes(shard, index) * Math.min(stride, committed - index + 1);
        }
        return bytes;
    }
}
