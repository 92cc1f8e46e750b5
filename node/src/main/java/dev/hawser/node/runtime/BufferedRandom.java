package dev.hawser.node.runtime;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/** Unpredictable numbers for one thread, drawn in bulk, since every append takes a salt. */
public final class BufferedRandom implements RandomGenerator {
    private static final ThreadLocal<BufferedRandom> LOCAL = ThreadLocal.withInitial(BufferedRandom::new);
    /** Most of what a draw costs does not depend on its size. */
    private static final int BYTES = 8192;

    private final ByteBuffer drawn = ByteBuffer.allocate(BYTES).position(BYTES);
    private final SecureRandom source;

    private BufferedRandom() {
        try {
            source = SecureRandom.getInstance("LibCryptoRng", AmazonCorrettoCryptoProvider.INSTANCE);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    public static RandomGenerator current() {
        return LOCAL.get();
    }

    @Override
    public long nextLong() {
        if (!drawn.hasRemaining()) {
            source.nextBytes(drawn.clear().array());
        }
        return drawn.getLong();
    }
}
