package dev.hawser.client.trust;

import dev.hawser.api.Reply;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one round has asked and heard. {@link Rounds} has the rules. */
final class Round {
    static final long NEVER = Long.MAX_VALUE;

    /** A node's confirmation, and the key that gave it. Floors are by node and by shard's ordinal. */
    record Vote(int node, long rank, long provableMap, Map<Integer, Long> keyFloors,
            Map<Integer, Long> generationFloors) {}

    /** Its times count only while the client runs. */
    static final class Witness {
        final String address;
        /** Whose address it is, or 0 if only a seed's. */
        final int node;
        /** Whether every lease of the round waits for it, and not only those of its own shards. */
        final boolean common;
        long since;
        long endedAt;
        boolean asking;
        /** It has newer routes, and waits for its turn to prove them. */
        boolean queued;
        boolean hadLastCall;
        /** It has proved its routes, or said that it has none newer. */
        boolean answered;
        /** It has answered, failed or had its time. */
        boolean heard;
        @Nullable
        Vote vote;
        Reply.@Nullable Failure failure;

        Witness(String address, int node, boolean common, long now) {
            this.address = address;
            this.node = node;
            this.common = common;
            since = now;
        }

        String trouble() {
            String name = (node == 0 ? "the node" : "node " + node) + " at " + address;
            String cause = failure == null ? "it has not answered" : failure.message();
            return cause.contains(address) ? cause : name + ": " + cause;
        }
    }

    /** By the clock that also counts pauses. Leases run from here, so no delay can lengthen one. */
    final long startedAt;
    final Map<String, Witness> witnesses = new LinkedHashMap<>();
    /** When a majority first spoke, by confirmations or by a proof. Until then the client may be cut off. */
    long contactAt = NEVER;
    /** Whether there has been contact, and the common witnesses have been heard. */
    boolean heard;

    Round(long startedAt) {
        this.startedAt = startedAt;
    }
}
