package dev.hawser.client.feed;

import org.jspecify.annotations.Nullable;

/** Which events a feed carries. A null tenant is every tenant, and a null stream every stream. */
public record FeedScope(@Nullable String tenant, @Nullable String stream) {
    public FeedScope {
        if (tenant == null && stream != null) {
            throw new IllegalArgumentException("a stream's feed needs its tenant");
        }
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
