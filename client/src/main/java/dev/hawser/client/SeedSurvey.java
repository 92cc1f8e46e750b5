package dev.hawser.client;

import dev.hawser.api.Retirements;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the routes among the proofs of all the seeds, for a client that is new or has been idle. Any seed may have been
 * removed meanwhile. Alone, such a seed can only give old routes. With the retired keys of a majority of the directory it can
 * sign new ones, and then an honest seed's proof shows that those keys were retired.
 */
final class SeedSurvey {
    private final Hash cluster;
    private final Retirements fromProfile;
    /** Seeds mostly give the same bytes. */
    private final Set<ByteBuffer> seen = new HashSet<>();
    private final List<Map.Entry<ProvenRoutes, RoutesProof>> proven = new ArrayList<>();
    private @Nullable ProvenRoutes start;

    /** {@code held} is null for a new client. */
    SeedSurvey(Hash cluster, Retirements fromProfile, @Nullable ProvenRoutes held) {
        start = held;
        this.cluster = cluster;
        this.fromProfile = fromProfile;
    }

    SeedSurvey(ProvenRoutes held) {
        this(held.cluster(), held.known, held);
    }

    /** What each proof is checked from. A new client has it only once there is one. */
    ProvenRoutes start() {
        return Objects.requireNonNull(start);
    }

    /** Throws {@link ProofException} or {@link MalformedException} if the proof does not hold by itself. */
    void add(byte[] encoded) {
        if (seen.contains(ByteBuffer.wrap(encoded))) {
            return;
        }
        RoutesProof proof = RoutesProof.decode(encoded);
        if (start == null) {
            start = ProvenRoutes.founding(cluster, Objects.requireNonNullElse(proof.genesis(), new byte[0]),
                    fromProfile);
        }
        proven.add(Map.entry(start.advance(proof), proof));
        seen.add(ByteBuffer.wrap(encoded));
    }

    boolean hasProof() {
        return !proven.isEmpty();
    }

    /** The newest routes. Throws {@link ProofException} if two proofs cannot both be honest. */
    ProvenRoutes newest() {
        proven.sort(Comparator.comparingLong(each -> each.getKey().head.version()));
        ProvenRoutes newest = proven.get(0).getKey();
        for (Map.Entry<ProvenRoutes, RoutesProof> next : proven) {
            newest = newest.advance(next.getValue());
            ProofException.require(newest.head.equals(next.getKey().head), "two heads have one version");
        }
        return newest;
    }
}
