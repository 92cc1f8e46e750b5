package dev.hawser.engine.removals;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.storage.DamagedException;

/**
 * Looks for events of one shard that have no age yet. Otherwise marks, the expiries that they cause and the archiving of both would
 * keep an idle shard busy for ever. On the loop.
 */
final class EventSearch {
    private static final int ENTRIES_PER_SEARCH = 256;

    /** How far the entries after the newest mark have been read. */
    private record Search(long through, boolean endsAtEvents) {}

    private final Loop loop;
    private Search searched = new Search(0, false);
    private boolean searching;
    private long term;

    EventSearch(Loop loop) {
        this.loop = loop;
    }

    /** False until the search has come that far. */
    boolean hasAnyAfter(HostedShard shard, long marked) {
        if (term != shard.replica.term()) {
            // A recovery may have replaced the log since.
            term = shard.replica.term();
            searched = new Search(0, false);
        }
        boolean found = searched.endsAtEvents && searched.through > marked;
        long from = Math.max(marked, searched.through) + 1;
        long to = Math.min(shard.committed(), from + ENTRIES_PER_SEARCH);
        if (!found && from <= to && !searching) {
            searching = true;
            loop.offload(() -> search(shard.id, from, to), result -> {
                searching = false;
                searched = result;
            });
        }
        return found;
    }

    /** Away from the loop. An entry that has been trimmed, or is damaged, may have had events. */
    private Search search(int shard, long from, long to) {
        for (long index = from; index <= to; index++) {
            try {
                Entry entry = loop.store.entry(shard, index);
                if (entry == null || entry.body() instanceof EventsBody) {
                    return new Search(index, true);
                }
            } catch (DamagedException unknown) {
                return new Search(index, true);
            }
        }
        return new Search(to, false);
    }
}
