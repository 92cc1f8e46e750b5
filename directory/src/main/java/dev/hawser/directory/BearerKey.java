package dev.hawser.directory;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.log.Id128;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The secret that a client presents. Its text also carries the directory version that issued it, so a node that is
 * behind can say so instead of calling a new key invalid. That version is known only after the order commits, so it is
 * outside the hash.
 */
public final class BearerKey {
    private static final String PREFIX = "hw_";
    private static final int SECRET_BYTES = 24;
    private static final int CHECKED_BYTES = SECRET_BYTES + Long.BYTES;
    /** A multiple of three, so that Base64 has one spelling for it. */
    private static final int BYTES = CHECKED_BYTES + Integer.BYTES;
    private static final int CHARS = PREFIX.length() + BYTES / 3 * 4;

    private final byte[] secret;
    private final long notBefore;

    private BearerKey(byte[] secret, long notBefore) {
        this.secret = secret;
        this.notBefore = notBefore;
    }

    public static BearerKey generate(RandomGenerator random) {
        byte[] secret = new byte[SECRET_BYTES];
        random.nextBytes(secret);
        return new BearerKey(secret, 0);
    }

    /** Returns null unless the text is a well-formed key. */
    public static @Nullable BearerKey parse(String text) {
        if (text.length() != CHARS || !text.startsWith(PREFIX)) {
            return null;
        }
        ByteBuffer bytes;
        try {
            bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text.substring(PREFIX.length())));
        } catch (IllegalArgumentException notBase64) {
            return null;
        }
        return bytes.capacity() == BYTES && bytes.getInt(CHECKED_BYTES) == checksum(bytes.array())
                ? new BearerKey(Arrays.copyOf(bytes.array(), SECRET_BYTES), bytes.getLong(SECRET_BYTES))
                : null;
    }

    /** What the directory stores. */
    public Id128 hash() {
        return Id128.of(Sha256.of(Domain.CREDENTIAL.begin().raw(secret)));
    }

    public long notBefore() {
        return notBefore;
    }

    /** The key as its holder gets it; {@code issuedAt} is the index of the order, or 0 for the genesis. */
    public String text(long issuedAt) {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES).put(secret).putLong(issuedAt);
        bytes.putInt(checksum(bytes.array()));
        return PREFIX + Base64.getUrlEncoder().encodeToString(bytes.array());
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, CHECKED_BYTES);
        return (int) crc.getValue();
    }
}
