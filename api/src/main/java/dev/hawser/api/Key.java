package dev.hawser.api;

import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A credential's key, as its holder has it: a secret and the Ed25519 public key that it gives. It signs {@link Pass}es.
 *
 * <p>The text also carries the directory version that issued the key, so a node that is behind can say so instead of
 * calling a new key invalid.
 */
public final class Key {
    /** With it, a key's bytes are a multiple of three, so that Base64 has one spelling for them. */
    public static final int SECRET_BYTES = 25;
    public static final int PUBLIC_BYTES = 32;
    static final int TAG_BYTES = 16;
    /** Of {@link #name()}, which ends with the public key. */
    public static final int NAME_BYTES = TAG_BYTES + PUBLIC_BYTES;
    private static final int BODY_BYTES = SECRET_BYTES + PUBLIC_BYTES;
    private static final int TRAILER_BYTES = Long.BYTES + Integer.BYTES;
    private static final String PREFIX = "hw_";

    private final byte[] body;
    private final long notBefore;

    private Key(byte[] body, long notBefore) {
        this.body = body;
        this.notBefore = notBefore;
    }

    /** {@code publicKey} is that of the secret's {@link #seed(byte[])}. */
    public static Key signing(byte[] secret, byte[] publicKey) {
        return new Key(ByteBuffer.allocate(BODY_BYTES).put(secret).put(publicKey).array(), 0);
    }

    /** Returns null unless the text is a well-formed key. */
    public static @Nullable Key parse(String text) {
        byte[] bytes = text.startsWith(PREFIX) ? decode(text, PREFIX.length(), BODY_BYTES + TRAILER_BYTES) : null;
        return bytes != null && ByteBuffer.wrap(bytes).getInt(BODY_BYTES + Long.BYTES) == checksum(bytes)
                ? new Key(Arrays.copyOf(bytes, BODY_BYTES), ByteBuffer.wrap(bytes).getLong(BODY_BYTES))
                : null;
    }

    /** The rest of the text, or null unless it is the Base64 of exactly that many bytes. */
    static byte @Nullable [] decode(String text, int from, int bytes) {
        if (text.length() - from != bytes / 3 * 4) {
            return null;
        }
        try {
            byte[] decoded = Base64.getUrlDecoder().decode(text.substring(from));
            return decoded.length == bytes ? decoded : null;
        } catch (IllegalArgumentException notBase64) {
            return null;
        }
    }

    /** {@code issuedAt} is the index of the order, or 0 for the genesis. It is known only once that commits. */
    public String text(long issuedAt) {
        ByteBuffer bytes = ByteBuffer.allocate(body.length + TRAILER_BYTES).put(body).putLong(issuedAt);
        bytes.putInt(checksum(bytes.array()));
        return PREFIX + Base64.getUrlEncoder().encodeToString(bytes.array());
    }

    public long notBefore() {
        return notBefore;
    }

    /**
     * What the directory stores a hash of: a hash of the secret and then the public key, so that both the key and a pass
     * can be checked against it, and a pass gives no key.
     */
    public byte[] name() {
        return ByteBuffer.allocate(NAME_BYTES).put(derive("hw1.key-tag", body), 0, TAG_BYTES)
                .put(body, SECRET_BYTES, PUBLIC_BYTES).array();
    }

    /** The Ed25519 private key. */
    public byte[] seed() {
        return seed(body);
    }

    public static byte[] seed(byte[] secret) {
        return derive("hw1.key-seed", secret);
    }

    private static byte[] derive(String domain, byte[] secret) {
        return sha256(new WireWriter(64).string(domain).raw(Arrays.copyOf(secret, SECRET_BYTES)));
    }

    static byte[] sha256(WireWriter statement) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(statement.toBytes());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, bytes.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
