package dev.hawser.admin.pki;

import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.transport.Der;
import dev.hawser.wire.MalformedException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Checks a list of authorities that one node has given, before anything is made to trust their certificates. */
public final class AuthorityChain {
    private AuthorityChain() {}

    /** Whether the list starts with the genesis's authority, each certifies the next, and {@code held} is among them, in the last era. */
    public static boolean holds(Genesis genesis, List<AuthorityKey> authorities, Authority held) {
        if (authorities.size() <= held.epoch()
                || !Arrays.equals(authorities.getFirst().certificate(), genesis.authority().certificate())
                || !authorities.getFirst().key().equals(genesis.authority().key())
                || !Arrays.equals(authorities.get(held.epoch()).certificate(), Der.bytes(held.ca()))) {
            return false;
        }
        return IntStream.range(1, authorities.size())
                .allMatch(epoch -> follows(genesis, authorities.get(epoch - 1), authorities.get(epoch), held));
    }

    private static boolean follows(Genesis genesis, AuthorityKey earlier, AuthorityKey later, Authority held) {
        KeyCertificate succession = later.succession();
        boolean isOwnEra = later.epoch() <= held.epoch() && later.isOfEraAfter(earlier.key());
        if (later.isOfDrill()) {
            // Its root names its key, and the authority before has signed that root.
            return isOwnEra && Der.certificate(later.certificate()).getSubjectX500Principal()
                    .equals(Authority.name(later.epoch(), later.key()));
        }
        return succession != null && earlier.key().signed(succession.digest(genesis.cluster()), succession.signature())
                && (isOwnEra || certifies(earlier, later));
    }

    private static boolean certifies(AuthorityKey earlier, AuthorityKey later) {
        try {
            X509Certificate cross = Der.certificate(later.crossCertificate());
            cross.verify(Der.certificate(earlier.certificate()).getPublicKey());
            // An authority also signs each node's certificate, but not as one that may issue.
            return cross.getBasicConstraints() >= 0
                    && cross.getPublicKey().equals(Der.certificate(later.certificate()).getPublicKey());
        } catch (GeneralSecurityException | MalformedException forged) {
            return false;
        }
    }
}
