package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Seen;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the pages of one stream: their shape, and that each is as recent as was promised. */
final class ReadRules {
    private final StreamLog log;
    private final Violations violations;
    /** The version of this stream that each token stands for. */
    private final Map<String, Long> tokens = new HashMap<>();

    ReadRules(StreamLog log, Violations violations) {
        this.log = log;
        this.violations = violations;
        for (Line.Append append : log.appends) {
            if (append.token() != null) {
                tokens.merge(append.token(), append.version(), Math::max);
            }
        }
        for (Line.Read read : log.reads) {
            if (read.page() != null) {
                tokens.merge(read.page().token(), read.page().head(), Math::max);
            }
        }
    }

    void check() {
        Line.Read lastFresh = log.reads.stream().filter(read -> read.page() != null && read.query().token() == null)
                .max(Comparator.comparingLong(read -> read.call().start())).orElse(null);
        for (Line.Read read : log.reads) {
            Line.Page page = read.page();
            String token = read.query().token();
            if (page == null) {
                if (!read.call().inconclusive() && !read.call().failedWith(ErrorCode.MISROUTED)) {
                    violations.add(Rule.WRONG_REFUSAL, read);
                }
                continue;
            }
            if (!wellFormed(read.query(), page)) {
                violations.add(Rule.BAD_PAGE, read);
            }
            if (endsInsideAnAppend(page.head())) {
                violations.add(Rule.TORN, "the stream ends at", page.head(), read);
            }
            if (token == null) {
                Timeline.Sighting earlier = log.timeline.beyond(page.head(), read.call());
                if (earlier != null) {
                    violations.add(read.equals(lastFresh) ? Rule.LOST : Rule.STALE, log.name, "ends at", page.head(),
                            "for", read.call(), "after", earlier);
                }
            } else if (page.head() < tokens.getOrDefault(token, 0L)) {
                violations.add(Rule.BEHIND_TOKEN, "the token stands for version", tokens.getOrDefault(token, 0L),
                        "and the stream ends at", page.head(), read);
            }
        }
    }

    private boolean endsInsideAnAppend(long head) {
        StreamLog.Slot last = log.slots.get(head);
        if (last == null) {
            return false;
        }
        List<Line.Append> writers = log.timelyWritersOf(head, last.item);
        return !writers.isEmpty() && writers.stream().noneMatch(append -> append.items().getLast().equals(last.item));
    }

    /** A page may be cut short by its size, but holds at least one event if there is any in its range. */
    private static boolean wellFormed(Line.Query query, Line.Page page) {
        int step = query.backward() ? -1 : 1;
        long version = query.backward()
                ? (query.from() == 0 ? page.head() : Math.min(query.from(), page.head()))
                : Math.max(query.from(), 1);
        for (Seen event : page.events()) {
            if (event.version() != version || version < 1 || version > page.head()) {
                return false;
            }
            version += step;
        }
        boolean more = version >= 1 && version <= page.head();
        return page.events().size() <= query.limit() && page.next() == (more ? version : 0)
                && !(more && page.events().isEmpty());
    }
}
