package dev.hawser.admin;

import dev.hawser.admin.pki.Authority;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * One step of an enrolment, signed by the authority, for a node that was cut off before the caller's credential was made.
 * Each step is harmless to repeat, and shows nothing of any tenant.
 *
 * @param successions each authority's signature on the next, up to the one that signed this
 * @param challenge one of the node's {@link Challenges}, with which the warrant ends
 */
public record Warrant(List<KeyCertificate> successions, Id128 challenge, String operation, byte[] body,
        byte[] signature) {
    /** The operation that takes one. With no body, it gives a challenge. */
    public static final String CALL = "warrant";
    /** As many as a certificate's chain can span. It bounds the signatures that a stranger can have checked. */
    private static final int MOST_SUCCESSIONS = 16;
    private static final Set<String> STEPS = Set.of("next-keys", "install-keys", AdminClient.STATUS);

    public static Warrant sign(Hash cluster, List<AuthorityKey> published, Authority signer, int node, Id128 challenge,
            String operation,
            byte[] body) {
        int end = signer.epoch() + 1;
        return new Warrant(published.subList(Math.max(1, end - MOST_SUCCESSIONS), end).stream()
                .map(each -> Objects.requireNonNull(each.succession())).toList(), challenge, operation, body,
                signer.signingKey().sign(digest(cluster, node, challenge, operation, body)));
    }

    /**
     * Whether it is for this node, from the newest authority that the node knows or from one that follows from it by
     * rotations. A restore's may be a drill's, and a real one has nodes of its own.
     */
    public boolean holds(Hash cluster, int node, AuthorityKey newestKnown) {
        VerifyingKey signer = newestKnown.key();
        int epoch = newestKnown.epoch();
        for (KeyCertificate next : successions) {
            if (next.node() == 0 && next.rank() == KeyRank.of(epoch + 1, 0)) {
                if (next.marksEra(signer) || !signer.signed(next.digest(cluster), next.signature())) {
                    return false;
                }
                signer = next.key();
                epoch++;
            }
        }
        return STEPS.contains(operation) && signer.signed(digest(cluster, node, challenge, operation, body), signature);
    }

    private static Hash digest(Hash cluster, int node, Id128 challenge, String operation, byte[] body) {
        return Sha256
                .of(challenge.write(cluster.write(Domain.WARRANT.begin()).number(node)).string(operation).bytes(body));
    }

    public byte[] encode() {
        return challenge.write(new WireWriter().list(successions, KeyCertificate::write)).string(operation).bytes(body)
                .raw(signature)
                .toBytes();
    }

    public static Warrant decode(byte[] bytes) {
        return WireReader.whole(bytes,
                in -> new Warrant(in.list(MOST_SUCCESSIONS, KeyCertificate::read), Id128.read(in), in.string(),
                        in.bytes(), in.raw(SigningKey.SIGNATURE_BYTES)));
    }
}
