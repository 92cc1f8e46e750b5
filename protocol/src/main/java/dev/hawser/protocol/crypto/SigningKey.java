package dev.hawser.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import dev.hawser.wire.WireReader;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Provider;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.SignatureException;
import java.util.random.RandomGenerator;

/** An Ed25519 private key. Thread-safe. */
public final class SigningKey {
    public static final int SIGNATURE_BYTES = 64;
    static final Provider PROVIDER = AmazonCorrettoCryptoProvider.INSTANCE;

    private final byte[] seed;
    private final VerifyingKey publicKey;
    private final Signature signer;

    private SigningKey(byte[] seed) {
        this.seed = seed;
        try {
            // The JDK has no call that derives a public key, but its generator does so from the bytes it is given.
            KeyPairGenerator generator = KeyPairGenerator.getInstance("Ed25519");
            generator.initialize(255, new SecureRandom() {
                @Override
                public void nextBytes(byte[] bytes) {
                    System.arraycopy(seed, 0, bytes, 0, bytes.length);
                }
            });
            KeyPair pair = generator.generateKeyPair();
            publicKey = VerifyingKey.of(pair.getPublic());
            signer = Signature.getInstance("Ed25519", PROVIDER);
            signer.initSign(pair.getPrivate());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public static SigningKey generate(RandomGenerator random) {
        byte[] seed = new byte[32];
        random.nextBytes(seed);
        return new SigningKey(seed);
    }

    public static SigningKey fromSeed(byte[] seed) {
        WireReader.require(seed.length == 32, "an Ed25519 key is 32 bytes");
        return new SigningKey(seed.clone());
    }

    /** The secret, as RFC 8032 defines it. */
    public byte[] seed() {
        return seed.clone();
    }

    public VerifyingKey publicKey() {
        return publicKey;
    }

    public synchronized byte[] sign(Hash digest) {
        try {
            signer.update(digest.toBytes());
            return signer.sign();
        } catch (SignatureException e) {
            throw new IllegalStateException(e);
        }
    }
}
