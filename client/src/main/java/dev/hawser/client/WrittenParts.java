package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Guard;
import dev.hawser.api.Reply;
import dev.hawser.api.Reply.History.Part;
import dev.hawser.protocol.log.Token;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How much of a shard's log a writer relies on: all that it had at the last question, and what has been acknowledged since. */
final class WrittenParts {
    /** By guard, beginning with the one to write with. An acknowledgement under an older one can come late. */
    private final Map<Integer, Long> through = new LinkedHashMap<>();

    WrittenParts(Part last) {
        through.put(last.guard(), last.through());
    }

    synchronized int guard() {
        return through.keySet().iterator().next();
    }

    synchronized void note(Guard guard, Reply result) {
        Token token = result instanceof Reply.Appended appended ? Token.decodeUnchecked(appended.token()) : null;
        if (token != null) {
            through.merge(guard.history(), token.position().index(), Math::max);
        }
    }

    synchronized void add(Part part) {
        through.merge(part.guard(), part.through(), Math::max);
    }

    /** Relies on this too, and returns true, if it is of the part that is being written. */
    synchronized boolean extend(Part part) {
        boolean isCurrent = part.guard() == guard();
        if (isCurrent) {
            add(part);
        }
        return isCurrent;
    }

    /** Throws as {@link #requireKept} does. */
    synchronized void goOnIn(int shard, Reply.History now) {
        parts().forEach(needed -> requireKept(shard, needed, now));
        through.keySet().retainAll(List.of(now.last().guard()));
        add(now.last());
    }

    /** Throws {@link HawserException} unless the log is sure to have it. The last part may have grown since the answer was made. */
    static void requireKept(int shard, Part needed, Reply.History now) {
        if (needed.guard() == now.last().guard() || now.parts().stream()
                .anyMatch(part -> part.guard() == needed.guard() && part.through() >= needed.through())) {
            return;
        }
        // A log's very first part has the history's own name, and is the first to leave the list.
        Part oldest = now.parts().get(0);
        throw HawserException.of(oldest.guard() != now.name() && needed.through() <= oldest.through()
                ? HistoryGuard.TOO_MANY_RESTARTS
                : Reply.Failure.of(ErrorCode.LOST_IN_RESTORE, "shard " + shard
                        + " has been put back to an older copy, which may lack earlier writes; begin again once it is recovered"));
    }

    synchronized List<Part> parts() {
        return through.entrySet().stream().map(part -> new Part(part.getKey(), part.getValue())).toList();
    }
}
