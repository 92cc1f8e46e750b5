package dev.hawser.client.feed;

import dev.hawser.api.FeedFilter;
import dev.hawser.api.Limits;
import dev.hawser.api.StoredEvent;
import java.time.Instant;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which events a feed carries, and how they are read. A null tenant is every tenant, a null stream every stream, and no types
 * every type. A cursor keeps to its tenant, stream and filter.
 */
public record FeedScope(@Nullable String tenant, @Nullable String stream, Set<String> types, FeedFilter filter,
        @Nullable String token, boolean wholeAppends) {
    public FeedScope {
        String problem = tenant == null && stream != null ? "a stream's feed needs its tenant" : filter.problem();
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
        types = Set.copyOf(types);
    }

    public FeedScope(@Nullable String tenant, @Nullable String stream, Set<String> types) {
        this(tenant, stream, types, FeedFilter.NONE, null, false);
    }

    public FeedScope(@Nullable String tenant, @Nullable String stream) {
        this(tenant, stream, Set.of());
    }

    /** Only events of these types. A cursor moves past the others, and works whatever the types. */
    public FeedScope withTypes(String... only) {
        return new FeedScope(tenant, stream, Set.copyOf(Arrays.asList(only)), filter, token, wholeAppends);
    }

    /** Only streams whose names begin so. */
    public FeedScope withPrefix(String prefix) {
        return withFilter(new FeedFilter(prefix, filter.since(), filter.until()));
    }

    /** Only events that {@linkplain StoredEvent#occurredAt occurred} at or after this time. */
    public FeedScope since(Instant time) {
        return withFilter(new FeedFilter(filter.prefix(), time, filter.until()));
    }

    /** Only events that occurred before this time. */
    public FeedScope until(Instant time) {
        return withFilter(new FeedFilter(filter.prefix(), filter.since(), time));
    }

    public FeedScope withFilter(FeedFilter only) {
        return new FeedScope(tenant, stream, types, only, token, wholeAppends);
    }

    /** Reads only a log that holds the append which returned this commit token, and is refused if that was lost. */
    public FeedScope withToken(@Nullable String commitToken) {
        return new FeedScope(tenant, stream, types, filter, commitToken, wholeAppends);
    }

    /** No page or batch ends inside an append. It goes past its limit instead, by less than one append. */
    public FeedScope withWholeAppends(boolean whole) {
        return new FeedScope(tenant, stream, types, filter, token, whole);
    }

    /** Whether a reader gets this event of the feed's pages. Saved positions are left out, or saving would be news. */
    public boolean carries(StoredEvent event) {
        return !event.stream().startsWith(Limits.RESERVED_PREFIX)
                && (types.isEmpty() || types.contains(event.event().type()));
    }

    public static FeedScope ofStream(String tenant, String stream) {
        return new FeedScope(tenant, stream);
    }

    public static FeedScope ofTenant(String tenant) {
        return new FeedScope(tenant, null);
    }

    /** Takes a credential for all tenants. */
    public static FeedScope ofAllTenants() {
        return new FeedScope(null, null);
    }
}
