package dev.hawser.engine;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.gate.Peer;
import dev.hawser.protocol.gate.Rejection;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who is alive, from pulses that never wait behind entries. The public methods are for the liveness lane's thread.
 * The loop works from a view that it renews each tick, so one tick's replicas all see the same.
 */
public final class Liveness {
    private record Heard(Pulse pulse, long at) {
        long roundTrip() {
            return pulse.echo() == 0 ? 0 : at - pulse.echo();
        }
    }

    private final Loop loop;
    private final long boot;
    private final Map<Integer, Heard> heard = new ConcurrentHashMap<>();
    private final AtomicBoolean news = new AtomicBoolean();

    /** Recent pulses by node id. */
    private volatile @Nullable Pulse[] view = new Pulse[0];
    private volatile Pulse own;
    private volatile long viewedAt;
    private volatile long directoryVersion;
    private long excusedUntil;
    private long congestedUntil;
    private long promptAt;
    private boolean congestion;

    Liveness(Loop loop, long boot) {
        this.loop = loop;
        this.boot = boot;
        viewedAt = loop.now();
        excusedUntil = viewedAt;
        congestedUntil = viewedAt;
        promptAt = viewedAt;
        own = new Pulse(boot, true, false, false, true, 0, 0, 0, Pulse.UNREACHABLE_HOPS, new BitSet());
    }

    /** The pulse to send to a peer now. A stuck loop is not vouched for. */
    public byte[] pulse(int to) {
        long now = loop.platform.nanos();
        Pulse said = own;
        boolean moving = now - viewedAt < loop.settings.failureNanos();
        Heard last = heard.get(to);
        return new Pulse(boot, said.healthy() && moving, said.congested(), said.lagging(),
                isRecent(last, now) || of(to) != null, now, last == null ? 0 : last.pulse.sentAt(),
                directoryVersion, said.directoryHops(), said.led()).encode();
    }

    public void heard(Peer from, ByteBuffer bytes) {
        if (from.keyRank() < loop.directory.keyFloor(from.node())) {
            loop.counters.rejections().count(from.node(), Rejection.RETIRED_KEY);
            return;
        }
        try {
            Pulse pulse = Pulse.read(new WireReader(bytes), loop.directory.shardCount());
            Heard before = heard.put(from.node(), new Heard(pulse, loop.platform.nanos()));
            if (before == null || before.pulse.healthy() != pulse.healthy()) {
                alert();
            }
        } catch (MalformedException e) {
            loop.counters.rejections().count(from.node(), Rejection.MALFORMED);
        }
    }

    /** The links to a node have closed, so failover need not wait for silence. */
    public void lost(int node) {
        if (heard.remove(node) != null) {
            alert();
        }
    }

    private void alert() {
        news.set(true);
        loop.platform.wake();
    }

    /** Pulses name only a directory version that a power loss cannot take back. */
    void directorySynced(long version) {
        directoryVersion = version;
    }

    boolean hasSyncedDirectory(int node, long version) {
        Pulse pulse = of(node);
        return pulse != null && (node == loop.self() ? directoryVersion : pulse.directoryVersion()) >= version;
    }

    boolean takeNews() {
        return news.get() && news.getAndSet(false);
    }

    private boolean isRecent(@Nullable Heard last, long now) {
        return last != null && now - last.at < loop.settings.failureNanos();
    }

    /** Renews the view, and what this node says of itself. Returns whether a replica could see any difference. */
    boolean look(boolean healthy, boolean queueing, BitSet led) {
        long now = loop.now();
        if (now - viewedAt > loop.settings.failureNanos() / 2) {
            // This node was itself paused, so the silence says nothing yet about the others.
            excusedUntil = now + loop.settings.failureNanos() / 3;
        }
        viewedAt = now;
        @Nullable
        Pulse[] next = new Pulse[loop.directory.topology().nodes().size() + 1];
        int hops = led.get(Shards.DIRECTORY + 1) ? 0 : Pulse.UNREACHABLE_HOPS;
        for (Map.Entry<Integer, Heard> entry : heard.entrySet()) {
            int node = entry.getKey();
            Pulse pulse = entry.getValue().pulse;
            if (isRecent(entry.getValue(), now) || (now - excusedUntil < 0 && of(node) != null)) {
                next = node < next.length ? next : Arrays.copyOf(next, node + 1);
                next[node] = pulse;
                hops = pulse.hearsYou() ? Math.min(hops, pulse.directoryHops() + 1) : hops;
            }
        }
        boolean lagging = isLagging(now);
        boolean changed = own.healthy() != healthy || own.lagging() != lagging || next.length != view.length;
        for (int node = 0; node < next.length && !changed; node++) {
            changed = !Pulse.sayTheSame(next[node], view[node]);
        }
        view = next;
        if (queueing || lagging) {
            congestedUntil = now + loop.settings.failureNanos();
        }
        own = new Pulse(boot, healthy, congestedUntil - now > 0, lagging, true, 0, 0, 0, hops, led);
        congestion = own.congested() || !peers(Pulse::congested).isEmpty();
        return changed;
    }

    /** A slow link is slow from both ends. The node at fault is the one that finds nearly all its links slow. */
    private boolean isLagging(long now) {
        int recent = 0;
        int slow = 0;
        for (Heard last : heard.values()) {
            if (isRecent(last, now)) {
                recent++;
                slow += last.roundTrip() > loop.settings.failureNanos() ? 1 : 0;
            }
        }
        if (4 * slow <= 3 * recent) {
            promptAt = now;
        }
        return now - promptAt > loop.settings.failureNanos();
    }

    /** A node's recent pulse, this node's own included, or null if it is silent. */
    @Nullable
    Pulse of(int node) {
        @Nullable
        Pulse[] pulses = view;
        return node == loop.self() ? own : node < pulses.length ? pulses[node] : null;
    }

    boolean reachable(int node) {
        Pulse pulse = of(node);
        return pulse != null && pulse.hearsYou();
    }

    boolean healthy(int node) {
        Pulse pulse = of(node);
        return pulse != null && pulse.hearsYou() && pulse.healthy();
    }

    /** The reachable peers whose pulses pass a test, in id order. */
    List<Integer> peers(Predicate<Pulse> test) {
        List<Integer> nodes = new ArrayList<>();
        @Nullable
        Pulse[] pulses = view;
        for (int node = 0; node < pulses.length; node++) {
            Pulse pulse = pulses[node];
            if (pulse != null && pulse.hearsYou() && test.test(pulse)) {
                nodes.add(node);
            }
        }
        return nodes;
    }

    /** Whether this node or a peer has work queueing. */
    boolean congestion() {
        return congestion;
    }

    int directoryHops() {
        return own.directoryHops();
    }
}
