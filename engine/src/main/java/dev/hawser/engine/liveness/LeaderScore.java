package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges this node as a leader by one figure: the delay that its callers meet, against the delay that its partners offer.
 * A node that is far slower gives up shards, rests, and must pass a {@link LinkTrial} before they return.
 * journal/leader-score.md has the measurements.
 */
public final class LeaderScore {
    private static final double TIMES_SLOWER = 2.5;
    /** The share of its shards that a slow node gives up for each sample that is just over the bar. */
    private static final double SMALL_STEP = 0.03;
    private static final double LARGE_STEP = 0.2;
    /** The first steps move nothing. Where all delays are long, a hiccup outlasts many samples. */
    private static final double GRACE = 0.25;
    /** More than a jumbo frame. */
    private static final int LARGE_PACKET_BYTES = 9200;
    private static final double GOLDEN_RATIO = 0.6180339887;

    public final DelayMeter meter;
    private final Loop loop;
    private final Flusher flusher;
    private final FailureDetector view;
    private final Partners partners;
    private final LeaderOrder order;
    /** A hand-over holds up a shard for about eight flushes, so it cannot pay for a shorter delay. */
    private final long harmless;
    private final Delays given = new Delays();
    private final Delays offered = new Delays();
    private final Backoff rest;
    private @Nullable LinkTrial trial;
    /** The worst that has lasted since the node was found slow, or 0 if it is not. */
    private long slowDelay;
    /** The share of the shards that it should not lead. */
    private double shed = -GRACE;
    private boolean allNeeded;
    private long lasting;
    private long delay;
    private String cause = "";
    private long nextProbeAt;
    /** The leader whose turn it last was to be probed. */
    private int probed;

    LeaderScore(Loop loop, Flusher flusher, FailureDetector view, Partners partners) {
        this.loop = loop;
        this.flusher = flusher;
        this.view = view;
        this.partners = partners;
        order = new LeaderOrder(loop, view);
        meter = new DelayMeter(loop, flusher);
        harmless = Math.max(loop.timeouts.failure() / 60, 8 * 1000 * loop.settings.maxLingerMicros());
        nextProbeAt = loop.now() + probeRound();
        rest = new Backoff(loop.timeouts.shortestBackoff(), loop.now());
    }

    /** Call at each tick, with the nanoseconds since the last for which the process was paused. */
    void tick(Vitals vitals, long paused) {
        if (trial != null) {
            trial.send();
        }
        if (meter.tick(vitals, paused)) {
            probeQuietLeaders();
            long rival = rival();
            allNeeded = partners.areAllNeeded();
            DelayMeter.Sample sample = meter.take(partners.ofMajority(view::roundTrip), rival <= harmless);
            given.add(sample.given());
            offered.add(sample.offered());
            judge(sample, rival);
            // With nothing to lead it looks quick again, which must not draw shards to it.
            delay = Math.max(slowDelay, offered.lately());
        }
    }

    /**
     * What callers would get from another member. Those of a preferred zone would first have to reach it, so distance alone
     * takes no shard from that zone. No one partner's claim brings this below the median.
     */
    private long rival() {
        int zone = order.zoneRank(loop.self());
        long abroad = partners
                .median(node -> view.delay(node) + (order.zoneRank(node) > zone ? view.roundTrip(node) : 0));
        long nearby = partners.voters().stream().filter(node -> order.zoneRank(node) <= zone).mapToLong(view::delay)
                .min()
                .orElse(abroad);
        return Math.clamp(nearby, partners.median(view::delay), abroad);
    }

    /**
     * A leader whose path drops large packets gets no appends to be slow with, and heartbeats and acks still reach it. One large
     * message then blocks its link, which is closed as dead, and its shards elect other leaders.
     */
    private void probeQuietLeaders() {
        if (meter.countsCommits()) {
            meter.takeQuietened().forEach(this::probe);
            probeNextLeader();
        }
    }

    /** One that was idle when the fault began never goes quiet, so a node that sends little itself also tries each leader in turn. */
    private void probeNextLeader() {
        if (loop.now() - nextProbeAt < 0 || meter.sendsEntries() || isSlow()) {
            return;
        }
        List<Integer> leaders = view.peers(heartbeat -> !heartbeat.led().isEmpty()).stream().filter(partners::has)
                .sorted().toList();
        nextProbeAt = loop.now() + Math.max(loop.timeouts.retry(), probeRound() / Math.max(1, leaders.size()));
        if (!leaders.isEmpty()) {
            probed = leaders.stream().filter(node -> node > probed).findFirst().orElse(leaders.getFirst());
            probe(probed);
        }
    }

    private long probeRound() {
        return 16 * loop.timeouts.failure();
    }

    private void probe(int leader) {
        flusher.send(leader, new Message.Trial(loop.now(), new byte[LARGE_PACKET_BYTES]));
    }

    private void judge(DelayMeter.Sample sample, long rival) {
        long bar = partners.voters().isEmpty() ? Long.MAX_VALUE : bar(rival);
        cause = sample.given() > bar ? sample.cause() : cause;
        lasting = given.lasting();
        boolean over = lasting > bar;
        if (over || !isSlow()) {
            shed = over ? shed + toShed(sample.given(), rival, bar) : -GRACE;
        }
        if (over && shed > 0) {
            if (!isSlow()) {
                rest.lengthenNext(); // Callers have paid for a relapse, unlike a failed trial.
                loop.platform.log("appends take " + lasting / 1_000_000 + " ms here, mostly in " + cause + ", and "
                        + rival / 1_000_000 + " ms at its peers");
            }
            slowDelay = Math.max(slowDelay, lasting);
        } else if (rival > TIMES_SLOWER * slowDelay && isSlow()) {
            rest.cutShort(loop.now()); // Those that took its shards are doing worse with them.
        }
        if (trial != null) {
            trial.count(sample.given() > bar);
        }
        boolean found = (over && isSlow()) || (trial != null && trial.hasFailed());
        boolean resting = rest.hold(found ? NodeHealth.SLOW : NodeHealth.WELL, loop.now()) == NodeHealth.SLOW;
        if (trial != null && (resting || trial.isOver())) {
            trial.end();
            trial = null;
            slowDelay = resting ? slowDelay : 0;
            shed = resting ? shed : -GRACE;
        } else if (trial == null && isSlow() && !resting) {
            trial = new LinkTrial(loop, flusher, meter, partners);
        }
    }

    /**
     * Partners that are prompt can take all the shards within half a second. Those that are not may be near their own limits, and would each be pushed
     * over in turn. They get a little at a time, and no more once this node's queue is draining.
     */
    private double toShed(long now, long rival, long bar) {
        if (rival <= harmless) {
            return now <= bar ? 0 : LARGE_STEP * now / bar;
        }
        return now < lasting ? 0 : SMALL_STEP * Math.sqrt((double) now / bar);
    }

    /** Whether a shard is among those that this node is too slow for. */
    public boolean sheds(int shard) {
        return (Shards.ordinal(shard) * GOLDEN_RATIO) % 1 < shed;
    }

    boolean isSlow() {
        return slowDelay > 0;
    }

    /** What this node offers: see {@link Condition#delay}. */
    long delay() {
        return delay;
    }

    /** See {@link Delays#lasting}. */
    public long lasting() {
        return lasting;
    }

    /** The longest delay that is not slow beside this one. */
    public long bar(long rival) {
        return Math.max(harmless, (long) (TIMES_SLOWER * rival));
    }

    /** Whether a shard should stay where it has the second delay, and not return to the first. That takes less than being slow. */
    public boolean isFarLonger(long one, long other) {
        return one > Math.max(harmless / 4, (long) (TIMES_SLOWER * other));
    }

    /**
     * Where every member is needed, one that cannot send delays all leaders' commits alike. Only its own entries are late at
     * every partner, so a leader is then timed to its first ack.
     */
    public void acked(long sealedAt) {
        if (allNeeded) {
            meter.committed(sealedAt);
        }
    }

    public void onTrial(int from, Message.Trial asked) {
        if (meter.countsCommits()) {
            flusher.send(from, new Message.TrialEcho(asked.sentAt()));
        }
    }

    public void onEcho(int from, Message.TrialEcho echo) {
        if (trial != null) {
            trial.onEcho(from, echo.sentAt());
        }
    }
}
