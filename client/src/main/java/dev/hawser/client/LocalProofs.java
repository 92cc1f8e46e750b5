package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Retirements;
import dev.hawser.protocol.crypto.Hash;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a forwarding client's routes as new as its node's copy of the directory. It has no profile and may be idle for
 * months, so it would otherwise take the word of any generation since the genesis. Thread-safe.
 */
final class LocalProofs {
    private final Hash cluster;
    private final Retirements known;
    private final SharedRounds rounds;
    private final Supplier<Reply> source;
    private volatile @Nullable Reply taken;

    LocalProofs(Hash cluster, Retirements known, SharedRounds rounds, Supplier<Reply> source) {
        this.cluster = cluster;
        this.known = known;
        this.rounds = rounds;
        this.source = source;
    }

    void catchUp() {
        Reply latest = source.get();
        if (!latest.equals(taken)) {
            ProvenRoutes own = ProvenRoutes.from(null, cluster, known, (Reply.RoutesProof) latest);
            rounds.tell(machine -> machine.learn(own));
            taken = latest;
        }
    }
}
