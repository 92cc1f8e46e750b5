package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/**
 * Finishes digests begun by {@link Domain#begin()}. The static methods make a {@link Hash}. Code that hashes entry after
 * entry uses its thread's instance, which holds the last result and makes no object.
 */
public final class Sha256 {
    /**
     * The signature library's digest is far faster in a JVM with no optimising compiler. It is off because the JDK's is
     * the faster once that compiler has given it the processor's instructions. {@code cluster up} turns it on for a
     * crowd of processes: journal/scale.md.
     */
    private static final boolean NATIVE = Boolean.getBoolean("hawser.nativeDigests");
    private static final ThreadLocal<Sha256> LOCAL = ThreadLocal.withInitial(Sha256::new);
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    final WireWriter statement = new WireWriter();
    private final byte[] result = new byte[Hash.BYTES];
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

    /** For this thread alone. */
    public static Sha256 local() {
        return LOCAL.get();
    }

    /** This thread's buffer, emptied. It is valid until the next digest begins. */
    public static WireWriter scratch() {
        return local().statement.reset();
    }

    public static Hash of(WireWriter statement) {
        return local().finish(statement).hash();
    }

    public static Hash of(WireWriter statement, byte[] tail) {
        return of(statement, tail, 0, tail.length);
    }

    public static Hash of(WireWriter statement, byte[] tail, int from, int length) {
        return local().finish(statement, tail, from, length).hash();
    }

    public Sha256 finish(WireWriter begun) {
        return finish(begun.array(), 0, begun.size());
    }

    /** Hashes the statement followed by part of {@code tail}, which is not copied. */
    public Sha256 finish(WireWriter begun, byte[] tail, int from, int length) {
        digest.update(begun.array(), 0, begun.size());
        return finish(tail, from, length);
    }

    private Sha256 finish(byte[] last, int from, int length) {
        digest.update(last, from, length);
        try {
            digest.digest(result, 0, Hash.BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return this;
    }

    /** One of the last result's four. */
    public long word(int word) {
        return (long) WORDS.get(result, word * Long.BYTES);
    }

    public Hash hash() {
        return new Hash(word(0), word(1), word(2), word(3));
    }

    public void copyTo(long[] words, int at) {
        words[at] = word(0);
        words[at + 1] = word(1);
        words[at + 2] = word(2);
        words[at + 3] = word(3);
    }

    public WireWriter write(WireWriter out) {
        return out.raw(result);
    }
}
