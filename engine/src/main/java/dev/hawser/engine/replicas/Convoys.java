package dev.hawser.engine.replicas;

import dev.hawser.consensus.Backlog;
import dev.hawser.protocol.Urgency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the new members of a moving shard near each other, so that its history is read once ({@link SharedRuns}). The move
 * must wait for the slowest anyway.
 */
final class Convoys {
    private static final int LEAD_ENTRIES = 256;

    /** By shard, the backlogs that wait for a slice or its read. */
    private final Map<Integer, List<Backlog>> underWay = new HashMap<>();

    void join(Backlog backlog) {
        List<Backlog> convoy = underWay.computeIfAbsent(backlog.shard(), _ -> new ArrayList<>(2));
        if (!convoy.contains(backlog)) {
            convoy.add(backlog);
        }
    }

    void leave(Backlog backlog) {
        underWay.computeIfPresent(backlog.shard(),
                (_, convoy) -> convoy.remove(backlog) && convoy.isEmpty() ? null : convoy);
    }

    /** In no order. */
    List<Backlog> all() {
        return underWay.values().stream().flatMap(List::stream).filter(Backlog::isWanted).toList();
    }

    /** Whether more than one member waits for the shard's entries. */
    boolean has(int shard) {
        return underWay.getOrDefault(shard, List.of()).size() > 1;
    }

    /** The last of a convoy never is, so one always goes on. */
    boolean isAhead(Backlog backlog) {
        return underWay.getOrDefault(backlog.shard(), List.of()).stream()
                .anyMatch(other -> other.from() + LEAD_ENTRIES < backlog.from() && moves(other) && moves(backlog));
    }

    private static boolean moves(Backlog backlog) {
        return backlog.isWanted() && backlog.urgency() == Urgency.MOVE;
    }
}
