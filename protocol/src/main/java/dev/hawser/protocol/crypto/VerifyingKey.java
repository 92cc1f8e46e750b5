package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;

/** An Ed25519 public key: its 32 raw bytes. */
public record VerifyingKey(Hash bits) {
    private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");

    static VerifyingKey of(PublicKey key) {
        return read(new WireReader(ByteBuffer.wrap(key.getEncoded(), X509_PREFIX.length, Hash.BYTES)));
    }

    public static VerifyingKey read(WireReader in) {
        return new VerifyingKey(Hash.read(in));
    }

    public WireWriter write(WireWriter out) {
        return bits.write(out);
    }

    /** Checks one signature. For many by the same key, keep a {@link #verifier()}. */
    public boolean signed(Hash digest, byte[] signature) {
        return verifier().signed(digest, signature);
    }

    public Verifier verifier() {
        try {
            byte[] encoded = write(new WireWriter().raw(X509_PREFIX)).toBytes();
            Signature engine = Signature.getInstance("Ed25519", SigningKey.PROVIDER);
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
