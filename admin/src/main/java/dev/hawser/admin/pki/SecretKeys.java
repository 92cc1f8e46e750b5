package dev.hawser.admin.pki;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.transport.Der;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.util.Arrays;

/** A node's two keys, whether or not they have been enrolled. */
public record SecretKeys(SigningKey signing, KeyPair tls) {
    static final SecureRandom RANDOM = new SecureRandom();

    public static SecretKeys generate() {
        return new SecretKeys(SigningKey.generate(RANDOM), tlsPair());
    }

    static KeyPair tlsPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC", AmazonCorrettoCryptoProvider.INSTANCE);
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public PublicKeys publicKeys() {
        return new PublicKeys(signing.publicKey(), tls.getPublic());
    }

    /** Whether these are the keys that were issued. */
    public boolean match(IssuedKey issued) {
        return issued.keyCertificate().key().equals(signing.publicKey()) && Arrays.equals(tls.getPublic().getEncoded(),
                Der.chain(issued.certificates()).getFirst().getPublicKey().getEncoded());
    }

    public byte[] encode() {
        return new WireWriter().bytes(signing.seed()).bytes(tls.getPublic().getEncoded())
                .bytes(tls.getPrivate().getEncoded()).toBytes();
    }

    public static SecretKeys decode(byte[] bytes) {
        return WireReader.whole(bytes, in -> new SecretKeys(SigningKey.fromSeed(in.bytes()),
                new KeyPair(Der.publicKey(in.bytes()), Der.privateKey(in.bytes()))));
    }
}
