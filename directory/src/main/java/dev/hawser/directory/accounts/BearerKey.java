package dev.hawser.directory.accounts;

import dev.hawser.api.Key;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import org.jspecify.annotations.Nullable;

/** A {@link Key} as the directory knows it. */
public record BearerKey(Key key) {
    /** Returns null unless the text is a well-formed key. */
    public static @Nullable BearerKey parse(String text) {
        Key key = Key.parse(text);
        return key == null ? null : new BearerKey(key);
    }

    /** What the directory stores. */
    public Id128 hash() {
        return hash(key.name());
    }

    static Id128 hash(byte[] name) {
        return Id128.of(Sha256.of(Domain.CREDENTIAL.begin().raw(name)));
    }

    public long notBefore() {
        return key.notBefore();
    }

    /** See {@link Key#text}. */
    public String text(long issuedAt) {
        return key.text(issuedAt);
    }
}
