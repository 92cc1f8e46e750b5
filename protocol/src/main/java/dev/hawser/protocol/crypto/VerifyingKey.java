package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.Set;

/**
 * An Ed25519 public key: its 32 raw bytes. Libraries differ on signatures that no honest signer makes, so the rule is
 * fixed in docs/reference/formats.md: RFC 8032's equation without the cofactor, and no {@link #isWeak weak} key.
 */
public record VerifyingKey(Hash bits) {
    private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
    private static final BigInteger FIELD = BigInteger.ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));
    /** The y of the eight points of small order is one of these, or its negative. */
    private static final Set<BigInteger> SMALL_ORDER = Set.of(BigInteger.ZERO, BigInteger.ONE,
            new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16));

    static VerifyingKey of(PublicKey key) {
        return read(new WireReader(ByteBuffer.wrap(key.getEncoded(), X509_PREFIX.length, Hash.BYTES)));
    }

    public static VerifyingKey read(WireReader in) {
        return new VerifyingKey(Hash.read(in));
    }

    public WireWriter write(WireWriter out) {
        return bits.write(out);
    }

    /** Whether it is of small order, so that anyone can sign with it, or is not in its shortest form. */
    public boolean isWeak() {
        byte[] littleEndian = bits.toBytes();
        byte[] bigEndian = new byte[Hash.BYTES];
        for (int i = 0; i < Hash.BYTES; i++) {
            bigEndian[i] = littleEndian[Hash.BYTES - 1 - i];
        }
        BigInteger y = new BigInteger(1, bigEndian).clearBit(255);
        return y.compareTo(FIELD) >= 0 || SMALL_ORDER.contains(y.min(FIELD.subtract(y)));
    }

    /** Checks one signature. For many by the same key, keep a {@link #verifier()}. */
    public boolean signed(Hash digest, byte[] signature) {
        return verifier().signed(digest, signature);
    }

    public Verifier verifier() {
        return verifier(SigningKey.PROVIDER);
    }

    public Verifier verifier(Provider provider) {
        if (isWeak()) {
            return (digest, signature) -> false;
        }
        try {
            byte[] encoded = write(new WireWriter().raw(X509_PREFIX)).toBytes();
            Signature engine = Signature.getInstance("Ed25519", provider);
            engine.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded)));
            return (digest, signature) -> {
                synchronized (engine) {
                    try {
                        engine.update(digest.toBytes());
                        return engine.verify(signature);
                    } catch (SignatureException e) {
                        return false;
                    }
                }
            };
        } catch (GeneralSecurityException notAPoint) {
            return (digest, signature) -> false;
        }
    }

    /** A key made ready for verifying. Thread-safe. */
    public interface Verifier {
        boolean signed(Hash digest, byte[] signature);
    }
}
