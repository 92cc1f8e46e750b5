package dev.hawser.client.feed;

import dev.hawser.api.Limits;
import dev.hawser.api.StoredEvent;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which events a feed carries. A null tenant is every tenant, a null stream every stream, and no types every type. */
public record FeedScope(@Nullable String tenant, @Nullable String stream, Set<String> types) {
    public FeedScope {
        if (tenant == null && stream != null) {
            throw new IllegalArgumentException("a stream's feed needs its tenant");
        }
        types = Set.copyOf(types);
    }

    public FeedScope(@Nullable String tenant, @Nullable String stream) {
        this(tenant, stream, Set.of());
    }

    /** Only events of these types. A cursor moves past the others, and works whatever the types. */
    public FeedScope withTypes(String... only) {
        return new FeedScope(tenant, stream, Set.copyOf(Arrays.asList(only)));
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
