package dev.hawser.engine.replicas;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The removals in the rest of a log, for a reader that goes through it in order. They are read at the first question. Those past the commit
 * count too: a majority has approved each, and it may have been acknowledged just before the node stopped.
 */
final class LaterRemovals implements Coverage {
    private final LongFunction<Stream<Entry>> entriesFrom;
    private @Nullable Coverage found;

    LaterRemovals(LongFunction<Stream<Entry>> entriesFrom) {
        this.entriesFrom = entriesFrom;
    }

    @Override
    public Remains leaves(Id128 tenantId, String stream, long index) {
        if (found == null) {
            found = read(entriesFrom.apply(index).iterator());
        }
        return found.leaves(tenantId, stream, index);
    }

    private static Coverage read(Iterator<Entry> entries) {
        Rulings rulings = Rulings.NONE;
        Set<Id128> erased = new HashSet<>();
        while (entries.hasNext()) {
            Entry entry = entries.next();
            if (entry.body() instanceof RulingEntry order && order.ruling() instanceof Removal removal) {
                rulings = rulings.with(entry.index(), removal);
                if (removal.scope() == Removal.Scope.STREAM) {
                    erased.add(UnsequencedAppend.streamKey(removal.tenantId(), removal.name()));
                }
            }
        }
        return Coverage.of(rulings, erased::contains);
    }
}
