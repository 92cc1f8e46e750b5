package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import dev.hawser.wire.MalformedException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that had not answered when the client took new routes. Any of them may be the honest one that can show those
 * routes to be forged, so each is asked until it agrees. Forged routes could remove it, or outnumber its
 * version, so it is dialled and judged by what the client knew before them.
 */
final class LateWitnesses {
    interface Objections {
        void replace(Reply.@Nullable Failure withdrawn, Reply.@Nullable Failure raised);
    }

    private static final long FIRST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Io io;
    private final RoutingTable routingTable;
    private final ProvenRoutes before;
    private final Objections objections;
    private final Map<String, Witness> unheard = new LinkedHashMap<>();
    private ProvenRoutes taken;

    LateWitnesses(Io io, RoutingTable routingTable, ProvenRoutes before, Objections objections) {
        this.io = io;
        this.routingTable = routingTable;
        this.before = before;
        this.objections = objections;
        taken = before;
    }

    /** Throws {@link ProofException} unless the routes follow from what was known before, as honest ones always do. */
    ProvenRoutes weigh(ProvenRoutes routes) {
        return routes.head.version() > taken.head.version() ? before.advance(routes.proof()) : taken;
    }

    void take(ProvenRoutes routes) {
        taken = weigh(routes);
    }

    void add(Collection<NodeChannel> silent) {
        silent.forEach(channel -> unheard.computeIfAbsent(channel.address, Witness::new));
    }

    boolean allHeard() {
        return unheard.isEmpty();
    }

    void askThoseDue() {
        List.copyOf(unheard.values()).forEach(Witness::reconsider);
        unheard.values().forEach(Witness::askIfDue);
    }

    private final class Witness implements NodeConnection.Listener {
        private final String address;
        private long waitNanos = FIRST_WAIT_NANOS;
        private long askAt = io.nanos() + waitNanos;
        private @Nullable CompletableFuture<Io.Connection> dialling;
        private Io.@Nullable Connection connection;
        private Reply.@Nullable Failure objection;
        private @Nullable Identity objector;
        /** The proof that the objection rests on, and the version of the routes that it was last held against. */
        private byte[] disputed = {};
        private long disputedVersion;

        Witness(String address) {
            this.address = address;
        }

        void askIfDue() {
            if (io.nanos() - askAt < 0) {
                return;
            }
            hangUp();
            waitNanos = Math.min(2 * waitNanos, LONGEST_WAIT_NANOS);
            askAt = io.nanos() + waitNanos;
            dialling = io.dial(address, 0, node -> routingTable.keyFloor(before.known, node), this);
            dialling.whenComplete((opened, failure) -> {
                if (failure == null) {
                    connection = opened;
                    opened.send(1, new Request.ProveRoutes(before.map.version()), "");
                }
            });
        }

        @Override
        public void replied(long id, Reply reply) {
            if (connection == null) {
                return;
            }
            Identity from = connection.node();
            hangUp();
            // Only the same node, with that key or a later one, can take an objection back.
            if (objector != null && (from.node() != objector.node() || from.rank() < objector.rank())) {
                return;
            }
            if (reply instanceof Reply.RoutesProof proof) {
                judge(from, proof.proof());
            }
        }

        /**
         * One retired key can re-sign a true head that is newer than the routes in hand, and then fall silent. Later
         * routes show that its proof contradicts nothing.
         */
        void reconsider() {
            if (objection != null && objector != null && disputedVersion != taken.head.version()) {
                judge(objector, disputed);
            }
        }

        private void judge(Identity from, byte[] proof) {
            SeedSurvey both = new SeedSurvey(before);
            try {
                both.add(proof);
            } catch (ProofException | MalformedException unproven) {
                return;
            }
            Reply.Failure withdrawn = objection;
            try {
                both.add(taken.proof().encode());
                both.newest();
                objection = null;
                unheard.remove(address);
                hangUp();
            } catch (ProofException conflict) {
                objector = from;
                disputed = proof;
                disputedVersion = taken.head.version();
                objection = Reply.Failure.of(ErrorCode.UNAVAILABLE, "the proof of node " + from.node()
                        + " contradicts the routes in use (" + conflict.getMessage() + "), so retired keys are in use,"
                        + " and earlier answers may have been false; connect again with a current profile");
                waitNanos = FIRST_WAIT_NANOS;
            }
            if (withdrawn != null || objection != null) {
                objections.replace(withdrawn, objection);
            }
        }

        private void hangUp() {
            if (dialling != null) {
                dialling.cancel(false);
                dialling = null;
            }
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }

        @Override
        public void closed(@Nullable Throwable cause) {}
    }
}
