package dev.hawser.api;

import dev.hawser.wire.EventEncoding;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Instant;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a feed where its events are stored. It is part of what the feed is, so a cursor keeps to one filter.
 *
 * @param prefix of the streams' names; empty for all
 * @param since only events that occurred at or after this
 * @param until only events that occurred before this
 */
public record FeedFilter(String prefix, @Nullable Instant since, @Nullable Instant until) {
    public static final FeedFilter NONE = new FeedFilter("", null, null);

    /** From what a user wrote, where null is none. Throws {@link IllegalArgumentException} for what is not a time. */
    public static FeedFilter parse(@Nullable String prefix, @Nullable String since, @Nullable String until) {
        return new FeedFilter(prefix == null ? "" : prefix, time("since", since), time("until", until));
    }

    private static @Nullable Instant time(String what, @Nullable String text) {
        return text == null ? null : Times.parse(what, text.strip());
    }

    public boolean isEmpty() {
        return prefix.isEmpty() && !hasTimes();
    }

    public boolean hasTimes() {
        return since != null || until != null;
    }

    public boolean admits(StoredEvent event) {
        return event.stream().startsWith(prefix) && (since == null || !event.occurredAt().isBefore(since))
                && (until == null || event.occurredAt().isBefore(until));
    }

    /** Returns why no node takes this filter, or null. */
    public @Nullable String problem() {
        if ((since != null && !EventEncoding.holds(since)) || (until != null && !EventEncoding.holds(until))) {
            return "since and until must lie in the years 0 to 9999";
        }
        if (since != null && until != null && until.isBefore(since)) {
            return "until, " + until + ", is before since, " + since;
        }
        return prefix.isEmpty() ? null : Limits.nameProblem("prefix", prefix);
    }

    public WireWriter write(WireWriter out) {
        return out.string(prefix).optional(since, EventEncoding::writeTime).optional(until, EventEncoding::writeTime);
    }

    public static FeedFilter read(WireReader in) {
        return new FeedFilter(in.string(), in.optional(EventEncoding::readTime), in.optional(EventEncoding::readTime));
    }

    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(", ").setEmptyValue("no prefix, since or until");
        if (!prefix.isEmpty()) {
            text.add("prefix '" + prefix + "'");
        }
        if (since != null) {
            text.add("since " + since);
        }
        return (until == null ? text : text.add("until " + until)).toString();
    }
}
