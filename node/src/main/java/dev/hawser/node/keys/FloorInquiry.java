package dev.hawser.node.keys;

import dev.hawser.api.Reply;
import dev.hawser.api.Retirements;
import dev.hawser.client.ProvenRetirements;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.MalformedException;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a node that is out of touch has been removed, or has had its key retired. Its peers then send it
 * nothing, so it calls at their client ports in turn, which take the certificates of every authority. It believes only
 * a map that a majority of the directory has signed. Runs on one event loop.
 */
public final class FloorInquiry implements AutoCloseable, NodeConnection.Listener {
    private static final int TICK_MILLIS = 500;
    private static final int MOST_TICKS_BETWEEN = 8;

    private final int self;
    private final Directory directory;
    private final KeyRing keys;
    private final KnownTrust trust;
    private final EventLoop loop;
    private final BooleanSupplier outOfTouch;
    private final LongConsumer proven;
    private final Future<?> ticker;
    private int ticksBetween = 1;
    private int ticks;
    private int turn;

    /** {@code proven} is given each floor of this node that is proven, if it is news. */
    public FloorInquiry(int self, Directory directory, KeyRing keys, KnownTrust trust, EventLoop loop,
            BooleanSupplier outOfTouch, LongConsumer proven) {
        this.self = self;
        this.directory = directory;
        this.keys = keys;
        this.trust = trust;
        this.loop = loop;
        this.outOfTouch = outOfTouch;
        this.proven = proven;
        turn = self;
        ticker = loop.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** One node is asked at a time, and ever less often, since all of a cluster's nodes may be out of touch at once. */
    private void tick() {
        if (!outOfTouch.getAsBoolean()) {
            ticks = 0;
            ticksBetween = 1;
        } else if (++ticks > ticksBetween) {
            ticks = 0;
            ticksBetween = Math.min(2 * ticksBetween, MOST_TICKS_BETWEEN);
            List<NodeEntry> others = directory.topology().members().stream().filter(node -> node.id() != self).toList();
            if (!others.isEmpty()) {
                ask(others.get(Math.floorMod(turn++, others.size())));
            }
        }
    }

    private void ask(NodeEntry other) {
        var _ = NodeConnection.open(loop, keys.current().dialPeer(), other.spec().client(), other.id(), trust::keyFloor,
                Sockets.HANDSHAKE_MILLIS, this).whenCompleteAsync((connection, failure) -> {
                    if (failure == null) {
                        // A key in force gets no notice.
                        var _ = loop.schedule(connection::close, RelayGuard.NOTICE_MILLIS, TimeUnit.MILLISECONDS);
                    } else if (failure instanceof ConnectException) {
                        ticks = ticksBetween;
                    }
                }, loop);
    }

    @Override
    public void replied(long id, Reply reply) {
        if (id == RelayGuard.NOTICE_ID && reply instanceof Reply.RoutesProof proof && !ticker.isCancelled()) {
            long floor = provenFloor(directory, trust, self, proof);
            if (floor > trust.keyFloor(self)) {
                proven.accept(floor);
            }
        }
    }

    /** The node's floor by a proof that follows from its own copy of the directory and its bundle, or 0 if the proof does not hold. */
    public static long provenFloor(Directory directory, KnownTrust trust, int node, Reply.RoutesProof proof) {
        Retirements known = trust.beyond(directory.topology().retirements(directory.version()));
        try {
            return ProvenRetirements
                    .advance(directory.cluster(), directory.genesis().encode(), known,
                            RoutesProof.decode(proof.proof()))
                    .keyFloor(node);
        } catch (ProofException | MalformedException unproven) {
            return 0;
        }
    }

    @Override
    public void closed(@Nullable Throwable cause) {}

    @Override
    public void close() {
        ticker.cancel(false);
    }
}
