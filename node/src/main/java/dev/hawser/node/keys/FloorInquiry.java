package dev.hawser.node.keys;

import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.directory.Placement;
import dev.hawser.directory.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireReader;
import io.netty.channel.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a node that is out of touch has been removed, or has had its key retired. Its peers then send it
 * nothing, so it asks the directory's members at their client ports, which take the certificates of every authority. It
 * believes a majority of them, as it would a delta. Runs on one event loop.
 */
public final class FloorInquiry implements AutoCloseable {
    private static final int TICK_MILLIS = 500;
    private static final int MOST_TICKS_BETWEEN = 8;

    private record Answer(long keyRank, long floor) {}

    private final int self;
    private final Directory directory;
    private final KeyRing keys;
    private final KnownTrust trust;
    private final EventLoop loop;
    private final BooleanSupplier outOfTouch;
    private final LongConsumer proven;
    private final Map<Integer, Answer> answers = new HashMap<>();
    private final Future<?> ticker;
    private int ticksBetween = 1;
    private int ticks;
    private int turn;

    /** {@code proven} is given each floor of this node that a majority states, if it is news. */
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

    /** The highest floor that a majority of one of the directory's generations in force states, or 0. */
    static long agreed(Placement placement, Map<Integer, Long> stated) {
        return placement.generations().stream().skip(placement.settled()).map(Placement.Generation::voters)
                .mapToLong(voters -> voters.stream().map(voter -> stated.getOrDefault(voter, 0L))
                        .sorted(Comparator.reverseOrder()).toList().get(Shards.majority(voters.size()) - 1))
                .max().orElse(0);
    }

    /** One member is asked at a time until one has news, since all of a cluster's nodes may be out of touch at once. */
    private void tick() {
        if (!outOfTouch.getAsBoolean()) {
            ticks = 0;
            ticksBetween = 1;
        } else if (++ticks > ticksBetween) {
            ticks = 0;
            ticksBetween = Math.min(2 * ticksBetween, MOST_TICKS_BETWEEN);
            List<Integer> members = members();
            if (!members.isEmpty()) {
                ask(members.get(Math.floorMod(turn++, members.size())), true);
            }
        }
    }

    private List<Integer> members() {
        Topology topology = directory.topology();
        return topology.placement(Shards.DIRECTORY).hosts().stream()
                .filter(node -> node != self && !topology.node(node).removed()).toList();
    }

    private void ask(int member, boolean first) {
        CompletableFuture<Long> stated = new CompletableFuture<>();
        var _ = NodeConnection.open(loop, keys.current().dialPeer(), directory.topology().node(member).spec().client(),
                member, trust::keyFloor, Sockets.HANDSHAKE_MILLIS, new NoticeReader(stated)).thenAccept(connection -> {
                    // A key in force gets no notice.
                    var _ = loop.schedule(connection::close, RelayGuard.NOTICE_MILLIS, TimeUnit.MILLISECONDS);
                    var _ = stated
                            .thenAccept(floor -> heard(member, new Answer(connection.node().rank(), floor), first));
                });
    }

    private void heard(int member, Answer answer, boolean first) {
        if (ticker.isCancelled() || answer.floor() <= trust.keyFloor(self)) {
            return;
        }
        answers.put(member, answer);
        Map<Integer, Long> stated = new HashMap<>();
        answers.forEach((node, given) -> stated.put(node, given.keyRank() < trust.keyFloor(node) ? 0 : given.floor()));
        long floor = agreed(directory.topology().placement(Shards.DIRECTORY), stated);
        if (floor > trust.keyFloor(self)) {
            proven.accept(floor);
        } else if (first) {
            members().stream().filter(other -> other != member).forEach(other -> ask(other, false));
        }
    }

    @Override
    public void close() {
        ticker.cancel(false);
    }

    private record NoticeReader(CompletableFuture<Long> stated) implements NodeConnection.Listener {
        @Override
        public void replied(long id, Reply reply) {
            if (id == RelayGuard.NOTICE_ID && reply instanceof Reply.Result result) {
                stated.complete(WireReader.whole(result.body(), WireReader::number));
            }
        }

        @Override
        public void closed(@Nullable Throwable cause) {}
    }
}
