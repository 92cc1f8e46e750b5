package dev.hawser.engine.archive;

import dev.hawser.engine.history.Histories;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.storage.Trims;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sees to it that this disk has a sound copy of a base's heads, an object at a time. */
final class HeadsCopy implements ArchiveJobs.Work<Base> {
    private final Histories histories;
    private final Trims trims;
    private final ArchiveJobs.Work<Base> source;
    private final Set<PageRef> alreadyKept;
    private final ArrayDeque<PageRef> left = new ArrayDeque<>();
    private @Nullable Base base;

    HeadsCopy(Histories histories, Trims trims, ArchiveJobs.Work<Base> source, Set<PageRef> alreadyKept) {
        this.histories = histories;
        this.trims = trims;
        this.source = source;
        this.alreadyKept = alreadyKept;
    }

    @Override
    public @Nullable Base step() {
        if (base == null) {
            base = source.step();
            if (base == null) {
                return null;
            }
            base.kept().stream().filter(object -> !alreadyKept.contains(object)).forEach(left::add);
        } else {
            copy(base.shard(), left.remove());
        }
        return left.isEmpty() ? base : null;
    }

    private void copy(int shard, PageRef object) {
        try {
            if (!isKept(shard, object)) {
                trims.keep(shard, object.object(), histories.objects(shard).page(object));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isKept(int shard, PageRef object) {
        try {
            return object.matches(trims.kept(shard, object.object(), 0, object.length()));
        } catch (IOException missing) {
            return false;
        }
    }
}
