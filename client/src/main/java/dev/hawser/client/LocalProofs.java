package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Retirements;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.RoutesProof;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a forwarding client's routes as new as its node's copy of the directory. It has no profile and may be idle for
 * months, so it would otherwise take the word of any generation since the genesis. Thread-safe.
 */
final class LocalProofs {
    private final Shared shared;
    private final Supplier<Reply> source;
    private volatile @Nullable Reply taken;

    LocalProofs(Shared shared, Supplier<Reply> source) {
        this.shared = shared;
        this.source = source;
    }

    void catchUp() {
        Reply latest = source.get();
        if (!latest.equals(taken)) {
            RoutesProof proof = RoutesProof.decode(((Reply.RoutesProof) latest).proof());
            ProvenRoutes routes = ProvenRoutes
                    .founding(Hash.parse(shared.cluster()), Objects.requireNonNull(proof.genesis()), Retirements.NONE)
                    .advance(proof);
            shared.proven().updateAndGet(
                    held -> held == null || routes.head.version() > held.head.version() ? routes : held);
            taken = latest;
        }
    }
}
