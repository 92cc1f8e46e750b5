package dev.hawser.engine.liveness;

import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Measures how long an append takes at this node: its wait to be taken up, and then its wait for a majority. */
public final class DelayMeter {
    /** One proposal and one sync are timed in so long, which keeps the tail from growing with the rate. */
    private static final long TIMING_GAP_NANOS = 10_000_000;
    /** The clock that pauses stop misses about this much of each. */
    private static final long UNNOTICED_PAUSE_NANOS = 20_000_000;
    /** A commit does not wait for its leader's disk, which matters only once writes pile up. */
    private static final int DISK_DISCOUNT = 10;
    /** Any sound node leads this much a second without a queue: about 300 entries of 2 KB. */
    private static final double LIGHT_WEIGHT = 2e6;
    /** A second, to each member. */
    private static final double HEAVY_BYTES = 1e6;
    private static final double BUSY_BYTES = 20e3;
    private static final double RATE_MEMORY_NANOS = 500e6;

    /**
     * The worst of one tenth of a second, in nanoseconds.
     *
     * @param given what this node's callers met, or at least would have
     * @param offered what more callers would meet: also a queue, and a majority that is no quicker to sync than this node.
     *     Peers judge themselves by it, so that neither a full node nor an idle one on slow disks passes for quick.
     */
    record Sample(long given, long offered, String cause) {}

    /** What one leader has lately sent in a second. */
    private static final class Rate {
        double bytes;
        double weight;
        double peakBytes;
    }

    private final Loop loop;
    private final Flusher flusher;
    /** When the timed proposals that wait for a majority were made, the oldest first. */
    private final ArrayDeque<Long> waiting = new ArrayDeque<>();
    private final Map<Integer, Rate> rates = new TreeMap<>();
    private long sampledAt;
    private long timeProposalAt;
    private long timeSyncAt;
    private boolean proposed;
    /** Negative until an append has had its turn. */
    private long queue = -1;
    private long commit;
    private long sync;
    private long loopWait;
    private long pause;

    DelayMeter(Loop loop, Flusher flusher) {
        this.loop = loop;
        this.flusher = flusher;
        sampledAt = loop.now();
        timeProposalAt = sampledAt;
        timeSyncAt = sampledAt;
    }

    /** Takes an append's wait for its turn. Only the least counts, since a tenant that floods has a queue of its own. */
    public void queued(long nanos) {
        queue = queue < 0 ? nanos : Math.min(queue, nanos);
    }

    public void proposed() {
        proposed = true;
        if (loop.now() - timeProposalAt >= 0) {
            timeProposalAt = loop.now() + TIMING_GAP_NANOS;
            waiting.add(loop.now());
        }
    }

    /** Links keep their order, so a proposal that this one has overtaken waits for its own shard, and not for this node. */
    public void committed(long proposedAt) {
        if (forget(proposedAt)) {
            commit = Math.max(commit, loop.now() - proposedAt);
        }
    }

    public void abandoned(long proposedAt) {
        forget(proposedAt);
    }

    private boolean forget(long through) {
        int before = waiting.size();
        while (!waiting.isEmpty() && through - waiting.getFirst() >= 0) {
            waiting.removeFirst();
        }
        return waiting.size() < before;
    }

    /** Counts entries that came with their leader's flush, which may be this node's. */
    public void stored(int leader, int entries, int bytes) {
        Rate rate = rates.computeIfAbsent(leader, _ -> new Rate());
        rate.bytes += bytes * 1e9 / RATE_MEMORY_NANOS;
        rate.weight += LeaderDemand.weight(entries, bytes) * 1e9 / RATE_MEMORY_NANOS;
        long at = loop.now();
        if (at - timeSyncAt >= 0) {
            timeSyncAt = at + TIMING_GAP_NANOS;
            flusher.afterSync(() -> sync = Math.max(sync, loop.now() - at));
        }
    }

    /** How many more bytes a second the busiest leader sends to a member than this node does. */
    double shortfall() {
        Rate own = rates.get(loop.self());
        return rates.values().stream().mapToDouble(rate -> rate.bytes).max().orElse(0) - (own == null ? 0 : own.bytes);
    }

    /** Whether this node's own entries try its links, which may have no room for more. */
    boolean sendsEntries() {
        Rate own = rates.get(loop.self());
        return own != null && own.bytes > BUSY_BYTES / 10;
    }

    /** The other leaders that were busy, and since the last call have come to send less than a quarter as much. */
    List<Integer> takeQuietened() {
        List<Integer> leaders = new ArrayList<>();
        rates.forEach((leader, rate) -> {
            rate.peakBytes = Math.max(rate.peakBytes, rate.bytes);
            if (leader != loop.self() && rate.peakBytes > Math.max(BUSY_BYTES, 4 * rate.bytes)) {
                rate.peakBytes = 0;
                leaders.add(leader);
            }
        });
        return leaders;
    }

    /** Below level 4 a peer's figure may leave out commits and syncs, so this node's commits would look slow beside it. */
    boolean countsCommits() {
        return loop.directory.level() >= Build.FOURTH_LEVEL;
    }

    /** Call at each tick, with the time since the last for which the process was paused. Returns whether a sample is due. */
    boolean tick(Vitals vitals, long paused) {
        loopWait = Math.max(loopWait, Math.max(vitals.late(), vitals.frameWait()));
        pause = Math.max(pause, paused == 0 ? 0 : paused + UNNOTICED_PAUSE_NANOS);
        sync = Math.max(sync, vitals.syncWait());
        return loop.now() - sampledAt >= loop.timeouts.delaySample();
    }

    /** Takes the heartbeats' round trip to a majority, which stands in for commits while there are none. */
    Sample take(long roundTrip, boolean partnersArePrompt) {
        // A new append queues behind the oldest. With no new one, a commit that is stuck counts once, when it ends.
        long backlog = proposed && !waiting.isEmpty() ? loop.now() - waiting.getFirst() : 0;
        long commits = countsCommits() ? Math.max(commit, backlog) : 0;
        double burden = burden();
        long before = Math.max(pause, (long) (loopWait / burden));
        boolean excused = carriesItsShare() && !partnersArePrompt;
        long after = Math.max(roundTrip, excused ? 0 : (long) (commits / burden));
        long given = Math.max(before + after, sync / DISK_DISCOUNT);
        Sample sample = new Sample(given,
                Math.max(pause, loopWait) + Math.max(0, queue) + Math.max(commits, roundTrip + sync),
                given > before + after ? "syncs" : cause(before, after, roundTrip));
        reset();
        return sample;
    }

    private String cause(long before, long after, long roundTrip) {
        if (before >= after) {
            // A frame that came just before a pause has waited a little longer than it.
            return 2 * pause >= before ? "pauses of the process" : "waits for the engine";
        }
        return after < 2 * roundTrip ? "round trips" : "commits";
    }

    /**
     * How many times more this node leads than any peer does. Delay that comes of such a load would go with the shards, so
     * it is discounted. A leader that cannot send has no such excuse, since its callers are held back.
     */
    private double burden() {
        double others = rates.entrySet().stream().filter(each -> each.getKey() != loop.self())
                .mapToDouble(each -> each.getValue().weight).reduce(LIGHT_WEIGHT, Math::max);
        Rate own = rates.get(loop.self());
        return own == null ? 1 : Math.max(1, own.weight / others);
    }

    /** Where the network is full, the leaders with the longest commits may be sending the most, and others would do no better. */
    private boolean carriesItsShare() {
        Rate own = rates.get(loop.self());
        return own != null && own.bytes > Math.max(HEAVY_BYTES, shortfall());
    }

    private void reset() {
        double kept = StrictMath.exp((sampledAt - loop.now()) / RATE_MEMORY_NANOS);
        for (Rate rate : rates.values()) {
            rate.bytes *= kept;
            rate.weight *= kept;
        }
        rates.values().removeIf(rate -> rate.bytes < 1);
        sampledAt = loop.now();
        proposed = false;
        queue = -1;
        commit = 0;
        sync = 0;
        loopWait = 0;
        pause = 0;
    }
}
