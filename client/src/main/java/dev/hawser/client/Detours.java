package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread's ways round to leaders that it cannot reach. A detour is an ordinary connection to the leader, whose
 * bytes a member carries, so passes and leases are as on any other. It is used only while the direct one is in trouble.
 */
final class Detours {
    private static final long ASK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A detour costs two handshakes, so one that fails is not soon tried again. */
    private static final long DIAL_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final class Way {
        final NodeChannel direct;
        long nextTryAt;
        @Nullable
        NodeChannel channel;

        Way(NodeChannel direct, long now) {
            this.direct = direct;
            nextTryAt = now;
        }
    }

    private final Map<Integer, Way> ways = new LinkedHashMap<>();
    private final Io io;
    private final Passes passes;
    private final NodeChannel.Observer observer;
    private final IntToLongFunction keyFloor;

    Detours(Io io, Passes passes, NodeChannel.Observer observer, IntToLongFunction keyFloor) {
        this.io = io;
        this.passes = passes;
        this.observer = observer;
        this.keyFloor = keyFloor;
    }

    /** The detour to a node, if one is open. */
    @Nullable
    NodeChannel to(int node) {
        Way way = ways.get(node);
        return way != null && way.channel != null && way.channel.isOpen() ? way.channel : null;
    }

    /**
     * A member has named a leader that is in trouble here. It is first asked whether it hears that node now, so a leader
     * that is down costs one small request, and no handshake. The tunnel is opened in the name of {@code key}.
     */
    void seek(NodeChannel leader, NodeChannel member, String key, IoThread thread) {
        Way way = ways.computeIfAbsent(leader.node(), node -> new Way(leader, io.nanos()));
        if (io.nanos() - way.nextTryAt < 0 || !isWanted(way)) {
            return;
        }
        way.nextTryAt = io.nanos() + ASK_AGAIN_NANOS;
        thread.probe(member, new Request.AskTunnel(leader.node()), (by, reply) -> {
            if (reply instanceof Reply.Result && way.equals(ways.get(leader.node())) && isWanted(way)) {
                dial(way, member, key);
            }
        });
    }

    private static boolean isWanted(Way way) {
        return way.direct.inTrouble() && (way.channel == null || way.channel.hasEnded());
    }

    private void dial(Way way, NodeChannel member, String key) {
        int node = way.direct.node();
        way.nextTryAt = io.nanos() + DIAL_AGAIN_NANOS;
        way.channel = new NodeChannel(node, way.direct.address + " by way of node " + member.node(),
                channel -> io.dialThrough(member.address, member.node(), node, shown -> passes.toShow(key, shown),
                        keyFloor, channel),
                passes,
                new LastAnswer(io.nanos()), observer, io);
        way.channel.dial();
    }

    /** Also gives up the detours that are no longer needed, or that have stalled where another member may do better. */
    void tick(int millis) {
        for (Way way : ways.isEmpty() ? List.<Way>of() : List.copyOf(ways.values())) {
            NodeChannel channel = way.channel;
            if (channel != null) {
                channel.tick(millis);
            }
            if (way.direct.isOpen() && (channel == null || channel.isIdle())) {
                drop(way, "is no longer needed");
            } else if (channel != null && channel.inTrouble() && io.nanos() - way.nextTryAt >= DIAL_AGAIN_NANOS) {
                channel.close("is not answering");
            }
        }
    }

    /** Follows a change of the routes, after which these are the direct channels. */
    void relink(Map<Integer, NodeChannel> direct) {
        for (Way way : List.copyOf(ways.values())) {
            if (!way.direct.equals(direct.get(way.direct.node()))) {
                drop(way, "has left that address");
            } else if (way.channel != null) {
                way.channel.closeIfBelow(keyFloor.applyAsLong(way.direct.node()));
            }
        }
    }

    private void drop(Way way, String why) {
        ways.remove(way.direct.node());
        if (way.channel != null) {
            way.channel.close(why);
        }
    }
}
