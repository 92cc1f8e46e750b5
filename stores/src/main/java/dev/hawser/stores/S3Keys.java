package dev.hawser.stores;

import org.jspecify.annotations.Nullable;

/** Credentials for a bucket. Only temporary ones have a token. */
public record S3Keys(String id, String secret, @Nullable String token) {
    @Override
    public String toString() {
        return id;
    }
}
