package dev.hawser.client;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import java.security.Security;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * Judges signatures exactly as {@link VerifyingKey#verifier()} does, with no native code. Bouncy Castle is several times
 * quicker than the JDK, but multiplies the equation by the cofactor. That changes nothing for points of prime order,
 * which are all that an honest signer makes.
 */
public final class PortableEd25519 {
    private PortableEd25519() {}

    public static VerifyingKey.Verifier verifier(VerifyingKey key) {
        byte[] point = key.bits().toBytes();
        boolean primeOrder = Ed25519.validatePublicKeyFull(point, 0);
        return (digest, signature) -> (primeOrder && Ed25519.validatePublicKeyFull(signature, 0))
                ? Ed25519.verify(signature, 0, point, 0, digest.toBytes(), 0, Hash.BYTES)
                : key.verifier(Security.getProvider("SunEC")).signed(digest, signature);
    }
}
