package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/** Finishes digests begun by {@link Domain#begin()}, without allocating buffers. */
public final class Sha256 {
    private static final ThreadLocal<Sha256> LOCAL = ThreadLocal.withInitial(Sha256::new);
    private static final byte[] NOTHING = {};

    private final WireWriter scratch = new WireWriter();
    private final byte[] result = new byte[Hash.BYTES];
    private final ByteBuffer output = ByteBuffer.wrap(result);
    private final MessageDigest digest;

    private Sha256() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    static WireWriter scratch() {
        return LOCAL.get().scratch.reset();
    }

    public static Hash of(WireWriter statement) {
        return of(statement, NOTHING);
    }

    /** Hashes the statement followed by {@code tail}, which is not copied. */
    public static Hash of(WireWriter statement, byte[] tail) {
        Sha256 local = LOCAL.get();
        ByteBuffer output = local.output;
        local.digest.update(statement.array(), 0, statement.size());
        local.digest.update(tail);
        try {
            local.digest.digest(local.result, 0, Hash.BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return new Hash(output.getLong(0), output.getLong(8), output.getLong(16), output.getLong(24));
    }
}
