package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.protocol.Shards;
import dev.hawser.storage.Store;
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
 * Who is alive, from heartbeats that never wait behind entries. The public methods are for the liveness lane's thread.
 * The loop works from a view that it renews each tick, so one tick's replicas all see the same.
 */
public final class FailureDetector {
    private static final long LONGEST_DELAY_NANOS = 60_000_000_000L;

    /** Told which replicas could see a difference in a new view. */
    public interface Affected {
        void markDue(int shard);

        void markAllDue();
    }

    private record Heard(Heartbeat heartbeat, long at, Delays roundTrips, long usualRoundTrip) {}

    private final Loop loop;
    private final long boot;
    private final SlowNodeDetector slowNodeDetector;
    private final ClientAccess clientAccess;
    private final Delays latenesses = new Delays();
    private final Map<Integer, Heard> heard = new ConcurrentHashMap<>();
    private final AtomicBoolean news = new AtomicBoolean();

    /** Recent heartbeats by node id. */
    private volatile @Nullable Heartbeat[] view = new Heartbeat[0];
    private volatile Heartbeat own;
    private volatile long viewedAt;
    private volatile long directoryVersion;
    private long excusedUntil;
    private long heartbeatsStaleUntil;
    private long congestedUntil;
    private long sampledAt;
    private boolean congestion;
    private boolean swamped;
    private boolean anyDiskFull;
    private boolean anyOverdue;

    public FailureDetector(Loop loop, long boot) {
        this.loop = loop;
        this.boot = boot;
        viewedAt = loop.now();
        excusedUntil = viewedAt;
        heartbeatsStaleUntil = viewedAt;
        congestedUntil = viewedAt;
        sampledAt = viewedAt;
        slowNodeDetector = new SlowNodeDetector(loop.settings, viewedAt);
        clientAccess = new ClientAccess(loop);
        own = new Heartbeat(boot, true, false, false, false, false, 0, 0, 0, true, ProbeResult.NONE, 0, 0, 0,
                Heartbeat.UNREACHABLE_HOPS, new BitSet());
    }

    /** The heartbeat to send to a peer now. A stuck loop is not vouched for. */
    public byte[] heartbeat(int to) {
        long now = loop.platform.nanos();
        Heartbeat said = own;
        boolean moving = now - viewedAt < loop.settings.failureNanos();
        Heard last = heard.get(to);
        return new Heartbeat(boot, said.healthy() && moving, said.diskFull(), clientAccess.standsAside(),
                said.congested(), said.lagging(), said.delay(), said.lateness(), said.leadersWanted(),
                isRecent(last, now) || of(to) != null,
                clientAccess.foundAt(to), now, last == null ? 0 : last.heartbeat.sentAt() + (now - last.at),
                directoryVersion, moving ? said.directoryHops() : Heartbeat.UNREACHABLE_HOPS, said.led()).encode();
    }

    public void heard(Peer from, ByteBuffer bytes) {
        if (loop.directory.isRetired(from.node(), from.keyRank())) {
            loop.counters.rejections().count(from.node(), Rejection.RETIRED_KEY);
            return;
        }
        try {
            Heartbeat heartbeat = Heartbeat.read(new WireReader(bytes), loop.directory.shardCount());
            long now = loop.platform.nanos();
            Heard before = heard.get(from.node());
            Delays roundTrips = before == null ? new Delays() : before.roundTrips;
            long roundTrip = heartbeat.echo() == 0 ? 0 : Math.clamp(now - heartbeat.echo(), 0, LONGEST_DELAY_NANOS);
            // Heartbeats that were held up by one pause arrive together, and count as one.
            // A few samples are noisy, so they count for half: only a link that is far too slow shows early.
            long usual = before != null && now - before.at < loop.timeouts.heartbeatBurst()
                    ? before.usualRoundTrip
                    : Math.max(roundTrips.add(roundTrip), roundTrips.lately() / 2);
            heard.put(from.node(), new Heard(heartbeat, now, roundTrips, usual));
            if (before == null || before.heartbeat.healthy() != heartbeat.healthy()) {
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

    /** Heartbeats name only a directory version that a power loss cannot take back. */
    public void directorySynced(long version) {
        directoryVersion = version;
    }

    public boolean hasSyncedDirectory(int node, long version) {
        Heartbeat heartbeat = of(node);
        return heartbeat != null && (node == loop.self() ? directoryVersion : heartbeat.directoryVersion()) >= version;
    }

    public boolean takeNews() {
        return news.get() && news.getAndSet(false);
    }

    private boolean isRecent(@Nullable Heard last, long now) {
        return last != null && now - last.at < loop.settings.silenceNanos();
    }

    /** Renews the view, and what this node says of itself. It stirs the replicas that could see a difference. */
    public void look(boolean healthy, boolean queueing, long syncWait, long late, int leadersWanted, BitSet led,
            Affected affected) {
        long now = loop.now();
        if (now - viewedAt > loop.settings.silenceNanos() / 2) {
            // This node was itself paused, so the silence says nothing yet about the others.
            excusedUntil = now + loop.timeouts.graceAfterPause();
        }
        if (now - viewedAt > loop.settings.silenceNanos()) {
            heartbeatsStaleUntil = now + loop.timeouts.staleAfterPause();
        }
        viewedAt = now;
        @Nullable
        Heartbeat[] next = new Heartbeat[loop.directory.topology().nodes().size() + 1];
        int hops = led.get(Shards.ordinal(Shards.DIRECTORY)) ? 0 : Heartbeat.UNREACHABLE_HOPS;
        anyOverdue = false;
        for (Map.Entry<Integer, Heard> entry : heard.entrySet()) {
            int node = entry.getKey();
            Heartbeat heartbeat = entry.getValue().heartbeat;
            if (isRecent(entry.getValue(), now) || (now - excusedUntil < 0 && of(node) != null)) {
                next = node < next.length ? next : Arrays.copyOf(next, node + 1);
                next[node] = heartbeat;
                anyOverdue |= now - entry.getValue().at > loop.settings.silenceNanos() * 3 / 4;
                hops = heartbeat.hearsYou() ? Math.min(hops, heartbeat.directoryHops() + 1) : hops;
            }
        }
        boolean lagging = isLagging(now, syncWait);
        boolean diskFull = loop.store.health() == Store.Health.FULL;
        boolean standsAside = clientAccess.review(next);
        boolean changed = own.healthy() != healthy || own.diskFull() != diskFull || own.standsAside() != standsAside
                || own.lagging() != lagging || own.leadersWanted() != leadersWanted || next.length != view.length;
        for (int node = 0; node < next.length && !changed; node++) {
            Heartbeat was = view[node];
            Heartbeat is = next[node];
            changed = !Heartbeat.sayTheSame(was, is);
            if (was != null && is != null && !was.led().equals(is.led())) {
                BitSet gainedOrLost = (BitSet) was.led().clone();
                gainedOrLost.xor(is.led());
                gainedOrLost.stream().forEach(bit -> affected.markDue(Shards.ofOrdinal(bit)));
            }
        }
        if (changed) {
            affected.markAllDue();
        }
        view = next;
        if (queueing || slowNodeDetector.delay() > loop.settings.failureNanos()) {
            congestedUntil = now + loop.settings.failureNanos();
        }
        own = new Heartbeat(boot, healthy, diskFull, standsAside, congestedUntil - now > 0, lagging,
                slowNodeDetector.delay(), latenesses.add(late), leadersWanted, true, ProbeResult.NONE, 0, 0, 0,
                mayBeStale() ? Heartbeat.UNREACHABLE_HOPS : hops, led);
        congestion = own.congested() || !peers(Heartbeat::congested).isEmpty();
        anyDiskFull = diskFull || !peers(Heartbeat::diskFull).isEmpty();
        swamped = !led.isEmpty() && writesPileUp(syncWait);
    }

    /**
     * The wait gives peers whose disks stalled at the same moment time to say so. It lasts until the queue is nearly
     * empty, since all that was declined then comes at once.
     */
    private boolean writesPileUp(long syncWait) {
        long backlog = loop.store.backlogBytes();
        long bound = loop.settings.queueBytes();
        return swamped ? backlog > bound / 32 : backlog > bound / 2 && syncWait > loop.timeouts.slowSync();
    }

    /**
     * A commit does not wait for its leader's disk, until the queue of writes is full: the node then reads no frames,
     * and so no acks. That comes sooner than {@link SlowNodeDetector} has it hand over.
     */
    public boolean isSwamped() {
        return swamped;
    }

    private boolean isLagging(long now, long syncWait) {
        if (now - sampledAt >= loop.timeouts.delaySample()) {
            sampledAt = now;
            List<Heard> recent = heard.values().stream().filter(last -> isRecent(last, now)).toList();
            slowNodeDetector.observe(recent.stream().mapToLong(Heard::usualRoundTrip).toArray(), syncWait,
                    recent.stream().mapToLong(last -> last.heartbeat.delay()).toArray(), now);
        }
        return slowNodeDetector.isLagging(now);
    }

    /** A node's recent heartbeat, this node's own included, or null if it is silent. */
    @Nullable
    public Heartbeat of(int node) {
        @Nullable
        Heartbeat[] heartbeats = view;
        return node == loop.self() ? own : node < heartbeats.length ? heartbeats[node] : null;
    }

    public ClientAccess clientAccess() {
        return clientAccess;
    }

    /** Whether this node and that one hear each other. From any thread. */
    public boolean reachable(int node) {
        Heartbeat heartbeat = of(node);
        return heartbeat != null && heartbeat.hearsYou();
    }

    public boolean healthy(int node) {
        Heartbeat heartbeat = of(node);
        return heartbeat != null && heartbeat.hearsYou() && heartbeat.healthy();
    }

    public boolean diskFull(int node) {
        Heartbeat heartbeat = of(node);
        return heartbeat != null && heartbeat.diskFull();
    }

    /** Here or at a peer. It spares appends a look at each member. */
    public boolean anyDiskFull() {
        return anyDiskFull;
    }

    public boolean hasTimeToSpare(int node) {
        Heartbeat heartbeat = of(node);
        return heartbeat != null
                && heartbeat.lateness() <= Math.max(loop.timeouts.punctual(), own.lateness());
    }

    /** The reachable peers whose heartbeats pass a test, in id order. */
    public List<Integer> peers(Predicate<Heartbeat> test) {
        List<Integer> nodes = new ArrayList<>();
        @Nullable
        Heartbeat[] heartbeats = view;
        for (int node = 0; node < heartbeats.length; node++) {
            Heartbeat heartbeat = heartbeats[node];
            if (heartbeat != null && heartbeat.hearsYou() && test.test(heartbeat)) {
                nodes.add(node);
            }
        }
        return nodes;
    }

    /** Whether a peer is about to be given up as silent, so that the view should be renewed soon. */
    public boolean anyOverdue() {
        return anyOverdue;
    }

    /** Whether this node or a peer has work queueing. */
    public boolean congestion() {
        return congestion;
    }

    /**
     * Heartbeats from before a pause of this node seem recent for a while after it, and it may think that it still
     * leads.
     */
    public boolean mayBeStale() {
        return loop.now() - heartbeatsStaleUntil < 0;
    }

    public int directoryHops() {
        return own.directoryHops();
    }
}
