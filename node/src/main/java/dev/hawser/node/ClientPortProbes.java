package dev.hawser.node;

import dev.hawser.api.Reply;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.Engine;
import dev.hawser.engine.liveness.ProbeResult;
import dev.hawser.transport.NodeConnection;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.net.ConnectException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pings the client ports of this node and its shard peers, at the addresses that clients are given, and tells the engine
 * which answer. It counts rounds and not time, so a node that is itself paused or starved accuses nobody.
 */
final class ClientPortProbes implements AutoCloseable {
    private static final long SHORTEST_ROUND_MILLIS = 500;
    private static final int SILENT_ROUNDS = 5;
    /** What a failed dial counts as, so that it takes two. */
    private static final int FAILED_DIAL_ROUNDS = 3;
    /** A firewall may let old connections live and admit no new one, so each is replaced after this many rounds. */
    private static final int RENEWAL_ROUNDS = 50;
    /** A twin that is refused dials again within two seconds. */
    private static final int TWIN_ROUNDS = 10;

    private final int self;
    private final Engine engine;
    private final EventLoop loop;
    private final Supplier<SslContext> tls;
    private final long roundMillis;
    private final Map<Integer, Probe> probes = new HashMap<>();
    private final Future<?> rounds;
    private @Nullable Topology topology;

    ClientPortProbes(int self, Engine engine, EventLoop loop, Supplier<SslContext> tls, Duration failureTimeout) {
        this.self = self;
        this.engine = engine;
        this.loop = loop;
        this.tls = tls;
        roundMillis = Math.max(SHORTEST_ROUND_MILLIS, failureTimeout.toMillis());
        rounds = loop.scheduleWithFixedDelay(this::round, 0, roundMillis, TimeUnit.MILLISECONDS);
    }

    @SuppressWarnings("ReferenceEquality") // A topology is replaced when it changes, and is too large to compare.
    private void round() {
        Topology now = engine.directory().topology();
        if (now != topology) {
            topology = now;
            Set<Integer> wanted = new HashSet<>(now.shardPeers(self));
            if (!wanted.isEmpty()) {
                wanted.add(self);
            }
            Set.copyOf(probes.keySet()).stream().filter(node -> !wanted.contains(node)).forEach(this::stopProbing);
            wanted.forEach(node -> probes.computeIfAbsent(node, Probe::new));
        }
        probes.forEach((node, probe) -> probe.round(now.node(node).spec().client()));
    }

    private void stopProbing(int node) {
        Probe probe = probes.remove(node);
        if (probe != null) {
            probe.reset(ProbeResult.NONE);
        }
    }

    @Override
    public void close() {
        rounds.cancel(false);
        loop.submit(() -> Set.copyOf(probes.keySet()).forEach(this::stopProbing)).awaitUninterruptibly();
    }

    private final class Probe implements NodeConnection.Listener {
        private final int node;
        private @Nullable NodeConnection connection;
        private @Nullable CompletableFuture<NodeConnection> dialling;
        private long heardNanos;
        private int silentRounds;
        private int roundsUntilDial;
        /** While a node has two processes, the one that answers at its address may not be the one that is linked. */
        private int twinRounds;

        Probe(int node) {
            this.node = node;
            report(ProbeResult.PENDING);
        }

        void round(String address) {
            twinRounds = engine.failureDetector().clientAccess().takeTwin(node)
                    ? TWIN_ROUNDS
                    : Math.max(0, twinRounds - 1);
            if (!engine.failureDetector().reachable(node)) {
                // A node opens its client port before it sends a heartbeat, so until then silence says nothing.
                reset(ProbeResult.PENDING);
                return;
            }
            if (connection != null && !connection.isOpen()) {
                hangUp();
            }
            if (connection != null) {
                ping(connection);
            }
            if (dialling == null && --roundsUntilDial <= 0) {
                dial(address);
            }
        }

        private void ping(NodeConnection open) {
            open.ping();
            if (open.heardNanos() != heardNanos) {
                heardNanos = open.heardNanos();
                answered();
            } else if (missed(1)) {
                hangUp();
            }
        }

        @SuppressWarnings("ReferenceEquality") // An attempt that was given up may still complete.
        private void dial(String address) {
            CompletableFuture<NodeConnection> attempt = NodeConnection.open(loop, tls.get(), address, node, _ -> 0,
                    Math.clamp(FAILED_DIAL_ROUNDS * roundMillis, 0, Integer.MAX_VALUE), this);
            dialling = attempt;
            attempt.whenCompleteAsync((opened, failure) -> {
                if (attempt == dialling) {
                    dialling = null;
                    dialled(opened, failure);
                } else if (opened != null) {
                    opened.close();
                }
            }, loop);
        }

        /** Strangers can use up a port's handshakes, so while the old connection answers, only TCP's own failure counts. */
        private void dialled(@Nullable NodeConnection opened, @Nullable Throwable failure) {
            if (opened != null) {
                hangUp();
                connection = opened;
                roundsUntilDial = RENEWAL_ROUNDS;
                answered();
            } else if (connection == null || failure instanceof ConnectException) {
                hangUp();
                roundsUntilDial = missed(FAILED_DIAL_ROUNDS) ? FAILED_DIAL_ROUNDS : 0;
            } else {
                roundsUntilDial = RENEWAL_ROUNDS;
            }
        }

        private void answered() {
            silentRounds = 0;
            report(twinRounds > 0 ? ProbeResult.SILENT : ProbeResult.ANSWERS);
        }

        /** Returns whether the port now counts as silent. */
        private boolean missed(int count) {
            silentRounds = Math.min(SILENT_ROUNDS, silentRounds + count);
            if (silentRounds == SILENT_ROUNDS) {
                report(ProbeResult.SILENT);
            }
            return silentRounds == SILENT_ROUNDS;
        }

        void reset(ProbeResult result) {
            hangUp();
            if (dialling != null) {
                dialling.cancel(false);
                dialling = null;
            }
            silentRounds = 0;
            report(result);
        }

        private void hangUp() {
            if (connection != null) {
                connection.close();
                connection = null;
            }
            roundsUntilDial = 0;
        }

        private void report(ProbeResult result) {
            engine.failureDetector().clientAccess().probed(node, result);
        }

        @Override
        public void replied(long id, Reply reply) {}

        /** The peer's rotation waits for a connection that is pinged. */
        @Override
        public void askedToRenew() {
            roundsUntilDial = 0;
        }

        @Override
        public void closed(@Nullable Throwable cause) {}
    }
}
