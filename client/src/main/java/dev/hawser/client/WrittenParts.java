package dev.hawser.client;

import dev.hawser.api.Anchor;
import dev.hawser.api.Guard;
import dev.hawser.api.Reply;
import dev.hawser.api.Reply.History.Part;
import dev.hawser.protocol.log.Token;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How much of a shard's log a writer relies on: all that it had at the last question, and what has been acknowledged since. */
final class WrittenParts {
    private static final int MOST_PARTS = 64;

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

    /** Returns false if the log lacks some of it. The last part may have grown since the answer was made. */
    synchronized boolean goOnIn(Reply.History now) {
        int last = now.last().guard();
        if (!through.entrySet().stream().allMatch(needed -> needed.getKey() == last || now.parts().stream()
                .anyMatch(part -> part.guard() == needed.getKey() && part.through() >= needed.getValue()))) {
            return false;
        }
        through.keySet().retainAll(List.of(last));
        through.merge(last, now.last().through(), Math::max);
        return true;
    }

    synchronized void write(WireWriter out) {
        out.list(through.entrySet().stream().map(part -> new Part(part.getKey(), part.getValue())).toList(),
                Part::write);
    }

    static WrittenParts read(WireReader in) {
        List<Part> parts = in.list(MOST_PARTS, Part::read);
        WireReader.require(!parts.isEmpty() && parts.get(0).guard() != Anchor.UNKNOWN, "a writer has a guard");
        WrittenParts written = new WrittenParts(parts.get(0));
        parts.forEach(part -> written.through.put(part.guard(), part.through()));
        return written;
    }
}
