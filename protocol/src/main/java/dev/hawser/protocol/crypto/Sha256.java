package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/** Finishes digests begun by {@link Domain#begin()}, without allocating buffers. */
public final class Sha256 {
    /**
     * The signature library's digest is far faster in a JVM with no optimising compiler. It is off because the JDK's is
     * the faster once that compiler has given it the processor's instructions. {@code cluster up} turns it on for a
     * crowd of processes: journal/scale.md.
     */
    private static final boolean NATIVE = Boolean.getBoolean("hawser.nativeDigests");
    private static final ThreadLocal<Sha256> LOCAL = ThreadLocal.withInitial(Sha256::new);
    private static final byte[] NOTHING = {};

    private final WireWriter scratch = new WireWriter();
    private final byte[] result = new byte[Hash.BYTES];
    private final ByteBuffer output = ByteBuffer.wrap(result);
    private final MessageDigest digest;

    private Sha256() {
        try {
            digest = NATIVE
                    ? MessageDigest.getInstance("SHA-256", SigningKey.PROVIDER)
                    : MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** This thread's buffer, emptied. It is valid until the next digest begins. */
    public static WireWriter scratch() {
        return LOCAL.get().scratch.reset();
    }

    public static Hash of(WireWriter statement) {
        return of(statement, NOTHING);
    }

    public static Hash of(WireWriter statement, byte[] tail) {
        return of(statement, tail, 0, tail.length);
    }

    /** Hashes the statement followed by part of {@code tail}, which is not copied. */
    public static Hash of(WireWriter statement, byte[] tail, int from, int length) {
        Sha256 local = LOCAL.get();
        ByteBuffer output = local.output;
        local.digest.update(statement.array(), 0, statement.size());
        local.digest.update(tail, from, length);
        try {
            local.digest.digest(local.result, 0, Hash.BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return new Hash(output.getLong(0), output.getLong(8), output.getLong(16), output.getLong(24));
    }
}
