package dev.hawser.directory.topology;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The public side of one authority epoch.
 *
 * @param certificate its TLS root in DER
 * @param crossCertificate the same root signed by the authority before it, in DER; empty for epoch 0. For a restore's
 *     authority it is a plain signature on the root, which no TLS client can follow.
 * @param endorsement the signature of {@link #succession()}; empty for epoch 0, and zeros for a drill's
 */
public record AuthorityKey(int epoch, VerifyingKey key, byte[] certificate, byte[] crossCertificate,
        byte[] endorsement) {
    private static final byte[] NO_ENDORSEMENT = new byte[SigningKey.SIGNATURE_BYTES];

    public static AuthorityKey first(VerifyingKey key, byte[] certificate) {
        return new AuthorityKey(0, key, certificate, new byte[0], new byte[0]);
    }

    public static AuthorityKey next(Hash cluster, SigningKey predecessor, int epoch, VerifyingKey key,
            byte[] certificate, byte[] crossCertificate) {
        return new AuthorityKey(epoch, key, certificate, crossCertificate,
                KeyCertificate.issue(cluster, predecessor, 0, KeyRank.of(epoch, 0), key).signature());
    }

    /** The authority with which a restore begins an era. */
    public static AuthorityKey ofEra(Hash cluster, SigningKey predecessor, int epoch, VerifyingKey key,
            byte[] certificate) {
        return next(cluster, predecessor, epoch, key, certificate, predecessor.sign(rootDigest(certificate)));
    }

    /** The same with no endorsement, so that only files which name its key trust it. */
    public AuthorityKey forDrill() {
        return new AuthorityKey(epoch, key, certificate, crossCertificate, NO_ENDORSEMENT);
    }

    public boolean isOfDrill() {
        return Arrays.equals(endorsement, NO_ENDORSEMENT);
    }

    /** Whether this began an era, and that key has signed its root. */
    public boolean isOfEraAfter(VerifyingKey predecessor) {
        return crossCertificate.length == SigningKey.SIGNATURE_BYTES
                && predecessor.signed(rootDigest(certificate), crossCertificate);
    }

    private static Hash rootDigest(byte[] certificate) {
        return Sha256.of(Domain.ERA_ROOT.begin(), certificate);
    }

    /** The previous authority's signature on this one, as a key certificate of node 0. Null for epoch 0. */
    public @Nullable KeyCertificate succession() {
        return endorsement.length == SigningKey.SIGNATURE_BYTES
                ? new KeyCertificate(0, KeyRank.of(epoch, 0), key, endorsement)
                : null;
    }

    public void write(WireWriter out) {
        key.write(out.number(epoch)).bytes(certificate).bytes(crossCertificate).bytes(endorsement);
    }

    public static AuthorityKey read(WireReader in) {
        return new AuthorityKey(in.smallNumber(), VerifyingKey.read(in), in.bytes(), in.bytes(), in.bytes());
    }
}
