package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Each node's {@link NodeHealth}, from heartbeats that never wait behind entries. The loop works from a view that it
 * renews each tick, so one tick's replicas all see the same. Silence is timed on a clock that stops while this process
 * is paused, so a pause accuses nobody, whether or not the others shared it.
 */
public final class FailureDetector {
    private static final long LONGEST_DELAY_NANOS = 60_000_000_000L;
    /** A machine with less room than this may be late with any heartbeat. */
    private static final double NO_ROOM = 0.05;
    /** The two clocks are not read at one instant. */
    private static final long CLOCK_NOISE_NANOS = 1_000_000;

    /** Told which replicas could see a difference in a new view. */
    public interface Affected {
        void markDue(int shard);

        /** It may leave out followers that depend only on their leaders, which {@link #markDue} names. */
        void markAllDue();
    }

    /** {@code at} is by the ordinary clock, and the other two times by the one that pauses stop. */
    private record Heard(Heartbeat heartbeat, long at, long awakeAt, long irregularUntil, long roundTrip) {}

    public final LeaderScore score;
    private final Loop loop;
    private final long boot;
    private final SelfCheck selfCheck;
    private final ClientAccess clientAccess;
    private final Partners partners = new Partners(this);
    private final Map<Integer, Heard> heard = new ConcurrentHashMap<>();
    private final AtomicBoolean news = new AtomicBoolean();

    /** Recent heartbeats by node id. */
    private volatile @Nullable Heartbeat[] view = new Heartbeat[0];
    private volatile Heartbeat own;
    private volatile long viewedAwakeAt;
    private volatile long directoryVersion;
    private BitSet late = new BitSet();
    private long viewedAt;
    private long heartbeatsStaleUntil;
    private long cutOffUntil;
    private boolean hadPeers;
    private long pausedNanos;
    private long changes;
    private boolean congestion;
    private boolean swamped;
    private boolean anyDiskFull;
    private boolean anyOverdue;

    public FailureDetector(Loop loop, Flusher flusher, long boot) {
        this.loop = loop;
        this.boot = boot;
        viewedAt = loop.now();
        viewedAwakeAt = loop.platform.awakeNanos();
        pausedNanos = loop.platform.nanos() - viewedAwakeAt;
        heartbeatsStaleUntil = viewedAt;
        cutOffUntil = viewedAt;
        score = new LeaderScore(loop, flusher, this, partners);
        selfCheck = new SelfCheck(loop, score);
        clientAccess = new ClientAccess(loop.self());
        own = new Heartbeat(boot, Condition.AT_START, 0, true, ProbeResult.NONE, 0, 0, 0, null,
                Heartbeat.UNREACHABLE_HOPS,
                new BitSet(), false);
    }

    /** The heartbeat to send to a peer now, from any thread. A stuck loop is not vouched for. */
    public byte[] heartbeat(int to) {
        long now = loop.platform.nanos();
        long awake = loop.platform.awakeNanos();
        Heartbeat said = own;
        boolean moving = awake - viewedAwakeAt < loop.settings.failureNanos();
        Heard last = heard.get(to);
        LogPosition synced = Objects.requireNonNull(loop.directory.position(directoryVersion));
        return new Heartbeat(boot, moving ? said.condition() : said.condition().with(NodeHealth.LOOP_STUCK),
                said.leadersWanted(), isRecent(last, awake) || of(to) != null, clientAccess.foundAt(to), now,
                last == null ? 0 : last.heartbeat.sentAt() + (now - last.at), synced.index(), synced.hash(),
                moving ? said.directoryHops() : Heartbeat.UNREACHABLE_HOPS, said.led(), said.recovered()).encode();
    }

    /** On the liveness lane's thread. */
    public void heard(Peer from, ByteBuffer bytes) {
        if (loop.directory.isRetired(from.node(), from.keyRank())) {
            loop.counters.rejections().count(from.node(), Rejection.RETIRED_KEY);
            return;
        }
        try {
            Heartbeat heartbeat = Heartbeat.read(new WireReader(bytes), loop.directory.shardCount());
            long now = loop.platform.nanos();
            Heard before = heard.get(from.node());
            long roundTrip = heartbeat.echo() == 0 ? 0 : Math.clamp(now - heartbeat.echo(), 0, LONGEST_DELAY_NANOS);
            long awake = loop.platform.awakeNanos();
            heard.put(from.node(), new Heard(heartbeat, now, awake, irregularUntil(before, awake), roundTrip));
            if (before == null || isUp(before.heartbeat) != isUp(heartbeat)) {
                alert();
            }
        } catch (MalformedException e) {
            loop.counters.rejections().count(from.node(), Rejection.MALFORMED);
        }
    }

    /** A gap of half the usual patience is a warning. One beyond all patience was an outage, and says nothing. */
    private long irregularUntil(@Nullable Heard before, long awake) {
        if (before == null) {
            return awake;
        }
        long gap = awake - before.awakeAt;
        return gap > loop.timeouts.silence() / 2 && gap < loop.timeouts.failure()
                ? awake + loop.timeouts.irregularFor()
                : before.irregularUntil;
    }

    /** Where heartbeats are likely to be late with no fault, their silence gets the whole timeout. */
    private long patience(Heard last) {
        boolean unsteady = last.irregularUntil - last.awakeAt > 0 || last.heartbeat.condition().room() < NO_ROOM;
        return unsteady ? loop.timeouts.failure() : loop.timeouts.silence();
    }

    private static boolean isUp(Heartbeat heartbeat) {
        return heartbeat.condition().health().grade() != NodeHealth.Grade.DOWN;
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

    /** Whether this node's copy of the directory holds all that the sender has stored of its own. */
    public boolean holdsDirectoryOf(Heartbeat heartbeat) {
        LogPosition mine = loop.directory.position(heartbeat.directoryVersion());
        return mine != null && (heartbeat.directoryHash() == null || mine.hash().equals(heartbeat.directoryHash()));
    }

    public boolean takeNews() {
        return news.get() && news.getAndSet(false);
    }

    private boolean isRecent(@Nullable Heard last, long awake) {
        return last != null && awake - last.awakeAt < patience(last);
    }

    /** Renews the view, and what this node says of itself. It stirs the replicas that could see a difference. */
    public void look(Vitals vitals, int leadersWanted, BitSet led, boolean recovered, Affected affected) {
        long awake = loop.platform.awakeNanos();
        long lost = loop.platform.nanos() - awake - pausedNanos;
        long paused = lost < CLOCK_NOISE_NANOS ? 0 : lost;
        pausedNanos += paused;
        viewedAwakeAt = awake;
        @Nullable
        Heartbeat[] next = new Heartbeat[loop.directory.topology().nodes().size() + 1];
        List<Heard> recent = new ArrayList<>();
        int hops = led.get(Shards.ordinal(Shards.DIRECTORY)) ? 0 : Heartbeat.UNREACHABLE_HOPS;
        for (Map.Entry<Integer, Heard> entry : heard.entrySet()) {
            int node = entry.getKey();
            Heard last = entry.getValue();
            if (isRecent(last, awake)) {
                next = node < next.length ? next : Arrays.copyOf(next, node + 1);
                next[node] = last.heartbeat;
                recent.add(last);
                hops = last.heartbeat.hearsYou() ? Math.min(hops, last.heartbeat.directoryHops() + 1) : hops;
            }
        }
        anyOverdue = recent.stream().anyMatch(last -> awake - last.awakeAt > patience(last) * 3 / 4);
        noteStaleness(recent);
        noteLateness(awake, affected);
        // Peers that fall silent together are given up a heartbeat apart, so the last must not pass for company.
        if (recent.stream().anyMatch(last -> last.heartbeat.hearsYou() && awake - last.awakeAt < patience(last) / 2)) {
            hadPeers = true;
        } else if (hadPeers) {
            cutOffUntil = loop.now() + loop.settings.failureNanos();
        }
        List<Heartbeat> heartbeats = recent.stream().map(Heard::heartbeat).toList();
        clientAccess.review(heartbeats, partners.countReached());
        Condition condition = selfCheck.check(vitals, paused,
                clientAccess.isUnreachable(), partners.areMostlyLost() || wasCutOff(),
                heartbeats.stream().map(Heartbeat::condition).toList());
        Heartbeat said = new Heartbeat(boot, condition, leadersWanted, true, ProbeResult.NONE, 0, 0, 0, null,
                mayBeStale() ? Heartbeat.UNREACHABLE_HOPS : hops, led, recovered);
        if (stir(next, affected) || !Heartbeat.sayTheSame(own, said)) {
            changes++;
            affected.markAllDue();
        }
        view = next;
        own = said;
        congestion = condition.congested() || !peers(peer -> peer.condition().congested()).isEmpty();
        anyDiskFull = condition.diskFull() || !peers(peer -> peer.condition().diskFull()).isEmpty();
        swamped = !led.isEmpty() && writesPileUp(vitals.syncWait());
    }

    /** Call when the directory has changed. */
    public void followDirectory() {
        partners.follow(loop.directory.topology(), loop.self());
    }

    private void noteLateness(long awake, Affected affected) {
        BitSet next = new BitSet();
        heard.forEach((node, last) -> {
            next.set(node, awake - last.awakeAt >= patience(last) / 2);
            if (next.get(node) != late.get(node)) {
                last.heartbeat.led().stream().forEach(bit -> affected.markDue(Shards.ofOrdinal(bit)));
            }
        });
        late = next;
    }

    /** Whether a peer has been silent for half as long as it is waited for. */
    public boolean isLate(int node) {
        return late.get(node);
    }

    /** Trust expires by the ordinary clock, so it must not be renewed on a heartbeat that pauses have kept recent. */
    private void noteStaleness(List<Heard> recent) {
        long now = loop.now();
        if (now - viewedAt > loop.timeouts.silence()) {
            heartbeatsStaleUntil = now + loop.timeouts.staleAfterPause();
        } else if (!mayBeStale() && recent.stream().anyMatch(last -> now - last.at > loop.settings.failureNanos())) {
            heartbeatsStaleUntil = now + loop.timeouts.tick(false);
        }
        viewedAt = now;
    }

    /** Stirs the shards whose leaders have changed, and returns whether the new view concerns the others too. */
    private boolean stir(@Nullable Heartbeat[] next, Affected affected) {
        boolean changed = next.length != view.length;
        for (int node = 0; node < Math.max(next.length, view.length); node++) {
            Heartbeat was = node < view.length ? view[node] : null;
            Heartbeat is = node < next.length ? next[node] : null;
            BitSet concerned = was == null ? new BitSet() : (BitSet) was.led().clone();
            BitSet led = is == null ? new BitSet() : is.led();
            if (Heartbeat.sayTheSame(was, is)) {
                concerned.xor(led);
            } else {
                concerned.or(led);
                changed = true;
            }
            concerned.stream().forEach(bit -> affected.markDue(Shards.ofOrdinal(bit)));
        }
        return changed;
    }

    /** Rises whenever a node's standing may have changed. */
    public long changes() {
        return changes;
    }

    /**
     * The wait gives peers whose disks stalled at the same moment time to say so. It lasts until the queue is nearly
     * empty, since all that was declined then comes at once.
     */
    private boolean writesPileUp(long syncWait) {
        long backlog = loop.store.backlogBytes();
        long bound = loop.settings.queueBytes();
        return swamped ? backlog > bound / 32 : backlog > bound / 2 && syncWait > loop.timeouts.news();
    }

    /**
     * A commit does not wait for its leader's disk, until the queue of writes is full: the node then reads no frames,
     * and so no acks. That comes sooner than {@link NodeHealth#SLOW} has it hand over.
     */
    public boolean isSwamped() {
        return swamped;
    }

    /** A node's recent heartbeat, this node's own included, or null if it is silent. */
    @Nullable
    public Heartbeat of(int node) {
        @Nullable
        Heartbeat[] heartbeats = view;
        return node == loop.self() ? own : node < heartbeats.length ? heartbeats[node] : null;
    }

    /** Whether the archive's store fails this node, and answers most of its peers. */
    public void setLacksStore(boolean lacks) {
        selfCheck.lacksStore = lacks;
    }

    public ClientAccess clientAccess() {
        return clientAccess;
    }

    /** Whether this node and that one hear each other. From any thread. */
    public boolean reachable(int node) {
        Heartbeat heartbeat = of(node);
        return heartbeat != null && heartbeat.hearsYou();
    }

    /** Whether a peer is reachable, and its next heartbeat is not even late. From any thread. */
    boolean isHeardNow(int node) {
        Heard last = heard.get(node);
        return last != null && reachable(node) && loop.platform.awakeNanos() - last.awakeAt < patience(last) * 3 / 4;
    }

    /** Whether this node has lately reached no peer at all. It lasts long enough for all to be heard again. */
    public boolean wasCutOff() {
        return cutOffUntil - loop.now() > 0;
    }

    /** The verdict on a node, this one included, as seen from here. */
    public NodeHealth health(int node) {
        Heartbeat heartbeat = of(node);
        if (heartbeat == null) {
            return heard.containsKey(node) ? NodeHealth.SILENT : NodeHealth.UNLINKED;
        }
        NodeHealth said = heartbeat.hearsYou() ? heartbeat.condition().health() : NodeHealth.DEAF;
        // Otherwise each restart of a node with a wrong address would cost its shards three seconds.
        return said == NodeHealth.WELL && node != loop.self() && clientAccess.foundAt(node) == ProbeResult.PENDING
                ? NodeHealth.STARTING
                : said;
    }

    /** Whether its verdict is anything but down. */
    public boolean healthy(int node) {
        Heartbeat heartbeat = of(node);
        return heartbeat != null && heartbeat.hearsYou() && isUp(heartbeat);
    }

    /** That of a peer's last heartbeat, in nanoseconds. */
    public long roundTrip(int node) {
        Heard last = heard.get(node);
        return last == null ? LONGEST_DELAY_NANOS : last.roundTrip;
    }

    /** See {@link Condition#delay}. */
    public long delay(int node) {
        Heartbeat heartbeat = of(node);
        return heartbeat == null ? LONGEST_DELAY_NANOS : Math.min(LONGEST_DELAY_NANOS, heartbeat.condition().delay());
    }

    /** See {@link Condition#room}. */
    public double room(int node) {
        Heartbeat heartbeat = of(node);
        return heartbeat == null ? Double.NaN : heartbeat.condition().room();
    }

    public boolean diskFull(int node) {
        Heartbeat heartbeat = of(node);
        return heartbeat != null && heartbeat.condition().diskFull();
    }

    /** Here or at a peer. It spares appends a look at each member. */
    public boolean anyDiskFull() {
        return anyDiskFull;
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

    /** Any peer that says it is nearer to the directory's leader, or 0. */
    public int nearerToDirectory() {
        List<Integer> nearer = peers(heartbeat -> heartbeat.directoryHops() < directoryHops());
        return nearer.isEmpty() ? 0 : nearer.get(loop.platform.random().nextInt(nearer.size()));
    }

    public int directoryHops() {
        return own.directoryHops();
    }
}
