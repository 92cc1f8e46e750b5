package dev.hawser.engine.archive;

import dev.hawser.engine.history.Histories;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.storage.Trims;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that this disk has a sound copy of a base's heads, an object at a time. What does not fit is left in the archive, where
 * readers then find it, since only that base can make room.
 */
final class HeadsCopy implements Supplier<@Nullable Base> {
    private final Histories histories;
    private final Trims trims;
    private final Supplier<@Nullable Base> source;
    private final Set<PageRef> alreadyKept;
    private final ArrayDeque<PageRef> left = new ArrayDeque<>();
    private @Nullable Base base;
    private boolean isWhole = true;

    HeadsCopy(Histories histories, Trims trims, Supplier<@Nullable Base> source, Set<PageRef> alreadyKept) {
        this.histories = histories;
        this.trims = trims;
        this.source = source;
        this.alreadyKept = alreadyKept;
    }

    @Override
    public @Nullable Base get() {
        if (base == null) {
            base = source.get();
            if (base == null) {
                return null;
            }
            base.kept(histories.headsBudget.mostLeafBytes()).stream().filter(object -> !alreadyKept.contains(object))
                    .forEach(left::add);
        } else {
            copy(base.shard(), left.remove());
        }
        return left.isEmpty() ? base : null;
    }

    boolean isWhole() {
        return isWhole;
    }

    private void copy(int shard, PageRef object) {
        try {
            isWhole &= trims.kept(shard, object) != null
                    || keep(histories, trims, shard, object, histories.objects(shard).page(object));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether it fits. */
    static boolean keep(Histories histories, Trims trims, int shard, PageRef object, byte[] bytes) throws IOException {
        // A trim and an offer may copy the same object at once.
        synchronized (histories) {
            boolean fits = trims.hasRoomToKeep(bytes.length);
            if (fits) {
                trims.keep(shard, object.object(), bytes);
            }
            return fits;
        }
    }
}
