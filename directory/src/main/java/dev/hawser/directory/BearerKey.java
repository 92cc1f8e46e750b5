package dev.hawser.directory;

import dev.hawser.api.Key;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.log.Id128;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link Key} as the directory knows it. */
public record BearerKey(Key key) {
    /** A key that cannot sign, as the simulator uses. No command issues one, since every node that is asked sees it. */
    public static BearerKey plain(RandomGenerator random) {
        byte[] secret = new byte[Key.PLAIN_BYTES];
        random.nextBytes(secret);
        return new BearerKey(Key.plain(secret));
    }

    /** Returns null unless the text is a well-formed key. */
    public static @Nullable BearerKey parse(String text) {
        Key key = Key.parse(text);
        return key == null ? null : new BearerKey(key);
    }

    /** What the directory stores. */
    public Id128 hash() {
        return hash(key.name());
    }

    /** The two kinds of name differ in length, so neither passes for the other. */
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
