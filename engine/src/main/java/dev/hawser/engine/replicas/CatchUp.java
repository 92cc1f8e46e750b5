package dev.hawser.engine.replicas;

import dev.hawser.consensus.Backlog;
import dev.hawser.consensus.Slice;
import dev.hawser.engine.flow.SliceWindow;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Decides which stored entries go to the members that are behind, and when. They go in slices, and each slice needs
 * time in this node's budget and a credit from the receiver's ({@link Credits}). The few that are in flight leave room
 * on the link for live entries. Each urgency has its own lane to a peer, so a move holds up nothing else.
 *
 * <p>Shards that are behind together go through the log together, oldest entries first, so that the entries of one
 * flush are read while they are in the cache.
 *
 * <p>A member that is too slow for the live stream falls behind on hundreds of shards at once. Copying costs several times
 * what that stream does, so the budget then pays for all of it, and the shards return to the stream one by one.
 */
public final class CatchUp {
    private static final int SHARDS_PER_SLICE = 16;
    /** The slices that may be in flight beyond those that the way holds. */
    private static final int BUSY_WINDOW = 3;
    /** With no callers to delay, a longer queue keeps the receiver's threads fed. */
    private static final int QUIET_WINDOW = 8;
    private static final int QUIET_READS = 4;
    /** So often, a slice serves the newest entries instead: shards then finish one by one, however fast they all grow. */
    private static final int NEWEST_EVERY = 4;
    /** A shard that has waited long has grown much, which must not all be sent at once. */
    private static final int MOST_FREE_SLICES = 16;
    /** A member that has fallen behind on more shards than this is slow, and has not just missed a frame. */
    private static final int CROWD = 32;
    /** What a shard's read counts as at least. */
    private static final int LEAST_READ_BYTES = 2048;

    /**
     * @param after the time of the entry before, if this goes on from another slice, and otherwise 0
     * @param since the log's growth after this index has yet to be made up for
     * @param crowded whether it is one of a slow member's many
     */
    private record Waiting(Backlog backlog, Lane lane, long after, long since, long number, boolean crowded) {}

    /** A backlog as it was when its read began. */
    private record Read(Waiting waiting, int shard, long from, long last, long pastTerm, boolean shared) {
        /** How many of so many entries only keep pace with the shard's appends. */
        long keepingPace(long entries) {
            return waiting.crowded ? 0 : Math.min(entries, last - waiting.since);
        }

        long sinceAfter(long entries) {
            return Math.max(waiting.since + keepingPace(entries), last - MOST_FREE_SLICES * entries);
        }
    }

    private record Route(Urgency urgency, int node) {}

    private static final class Lane {
        final Urgency urgency;
        final int node;
        final TreeSet<Waiting> queue = new TreeSet<>(
                Comparator.comparingLong(Waiting::after).thenComparingLong(Waiting::number));
        /** Slices are numbered on from a random start, so that a credit from before a restart covers none. */
        long lastId;
        /** A credit covers all earlier slices too, so a lost one costs nothing. */
        long creditedId;
        long activeAt;
        SliceWindow way = new SliceWindow();
        int sliceBytes = Credits.LEAST_SLICE_BYTES;
        int reading;
        boolean awaitsBudget;
        long started;

        Lane(Route route, long random) {
            urgency = route.urgency;
            node = route.node;
            lastId = Message.Probe.idFrom(random >>> 1);
            creditedId = lastId;
        }

        long inFlight() {
            return reading + lastId - creditedId;
        }
    }

    private final Loop loop;
    private final ShardTable hosted;
    private final Flusher flusher;
    private final CopyMeter meter;
    private final CopyPace pace;
    final CatchUpReader reader;
    private final Map<Route, Lane> lanes = new TreeMap<>(
            Comparator.comparing(Route::urgency).thenComparingInt(Route::node));
    private final IdentityHashMap<Backlog, Waiting> waiting = new IdentityHashMap<>();
    private final Convoys convoys = new Convoys();
    /** Out of their lanes until the rest of their convoy has come nearer, or their turn has come. */
    private final List<Waiting> ahead = new ArrayList<>();
    private long queued;

    public CatchUp(Loop loop, ShardTable hosted, Flusher flusher, Repairs repairs, CopyMeter meter) {
        this.meter = meter;
        this.loop = loop;
        this.hosted = hosted;
        this.flusher = flusher;
        pace = new CopyPace(loop);
        reader = new CatchUpReader(loop, repairs);
    }

    void add(Backlog backlog) {
        pace.begin(backlog);
        enqueue(backlog, 0, backlog.last(), isCrowded(backlog));
    }

    /** Moves a waiting backlog to the lane that it now belongs in. */
    void reconsider(Backlog backlog) {
        Waiting was = waiting.get(backlog);
        if (was != null && was.lane.urgency != urgency(backlog, staysCrowded(was))) {
            requeue(take(was));
        }
    }

    /** Until it has had a slice. Otherwise the last {@link #CROWD} shards of every crowd would be copied for free. */
    private boolean staysCrowded(Waiting was) {
        return was.crowded ? was.backlog.isStraggler() : isCrowded(was.backlog);
    }

    private boolean isCrowded(Backlog backlog) {
        return queued(Urgency.BLOCKING, backlog.node()) + queued(Urgency.REDUNDANCY, backlog.node()) > CROWD
                && backlog.isStraggler();
    }

    private int queued(Urgency urgency, int node) {
        Lane lane = lanes.get(new Route(urgency, node));
        return lane == null ? 0 : lane.queue.size();
    }

    private static Urgency urgency(Backlog backlog, boolean crowded) {
        return crowded ? Urgency.REDUNDANCY : backlog.urgency();
    }

    private void requeue(Waiting was) {
        enqueue(was.backlog, was.after, was.since, staysCrowded(was));
    }

    private void enqueue(Backlog backlog, long after, long since, boolean crowded) {
        Lane lane = lanes.computeIfAbsent(new Route(urgency(backlog, crowded), backlog.node()),
                route -> new Lane(route, loop.platform.random().nextLong()));
        if (lane.inFlight() == 0 && loop.now() - lane.activeAt > loop.timeouts.request()) {
            // The way may have grown longer since the last copy.
            lane.way = new SliceWindow();
        }
        Waiting added = new Waiting(backlog, lane, after, since, queued++, crowded);
        lane.queue.add(added);
        waiting.put(backlog, added);
        convoys.join(backlog);
    }

    private Waiting take(Waiting next) {
        if (!next.lane.queue.remove(next)) {
            ahead.remove(next);
        }
        waiting.remove(next.backlog);
        return next;
    }

    public void eachSecond(double room) {
        pace.eachSecond(room, convoys.all(), hosted.all().stream()
                .filter(shard -> shard.replica.log().configuration().isMoving())
                .mapToInt(shard -> shard.id));
        List<Backlog> wanted = waiting.keySet().stream().filter(Backlog::isWanted).toList();
        reader.runs.eachSecond();
        releaseAhead(_ -> true);
        meter.eachSecond(wanted.size(), wanted.stream().mapToLong(each -> each.last() - each.from() + 1).sum());
    }

    /** Whether any shard is being copied with this urgency. */
    boolean isCopying(Urgency urgency) {
        return lanes.values().stream()
                .anyMatch(lane -> lane.urgency == urgency && (lane.reading > 0 || !lane.queue.isEmpty()));
    }

    /** Asks the budget for what the links have room for, and returns whether anything still waits for room. */
    public boolean pump(FailureDetector failureDetector) {
        boolean waitingForRoom = false;
        for (Lane lane : lanes.values()) {
            while (!lane.queue.isEmpty() && !failureDetector.reachable(lane.node)) {
                send(take(lane.queue.getFirst()).backlog, 0, Slice.NONE);
            }
            request(lane);
            waitingForRoom |= !lane.queue.isEmpty() && !lane.awaitsBudget && lane.inFlight() == 0 && isDue(lane);
        }
        return waitingForRoom;
    }

    private void request(Lane lane) {
        if (!lane.awaitsBudget && !lane.queue.isEmpty() && hasCredit(lane) && isDue(lane)
                && loop.platform.hasRoom(lane.node)) {
            lane.awaitsBudget = true;
            loop.budget.await(lane.urgency, () -> {
                lane.awaitsBudget = false;
                long guess = start(lane);
                request(lane);
                return guess;
            });
        }
    }

    private boolean isDue(Lane lane) {
        return pace.allows(lane.queue.getFirst().backlog, lane.urgency);
    }

    /** After a long silence one more slice may go, in case all the others were lost. */
    private boolean hasCredit(Lane lane) {
        long silence = lane.urgency == Urgency.BLOCKING ? loop.timeouts.retry() : loop.timeouts.request();
        return lane.inFlight() - lane.way.slices(loop.now()) < (loop.budget.isUnlimited() ? QUIET_WINDOW : BUSY_WINDOW)
                || (lane.reading == 0 && loop.now() - lane.activeAt > silence);
    }

    public void onCredit(int from, long id, int sliceBytes) {
        for (Lane lane : lanes.values()) {
            if (lane.node == from && id > lane.creditedId && id <= lane.lastId) {
                lane.creditedId = id;
                lane.way.credited(id, loop.now());
                lane.activeAt = loop.now();
                lane.sliceBytes = Math.clamp(sliceBytes, Credits.LEAST_SLICE_BYTES, Credits.MOST_SLICE_BYTES);
            }
        }
    }

    /** A read holds its shards until it ends. With no callers to delay, each leaves some for others that run beside it. */
    private int shardsPerSlice(Lane lane) {
        return loop.budget.isUnlimited()
                ? Math.min(SHARDS_PER_SLICE, Math.ceilDiv(lane.queue.size(), Math.max(1, QUIET_READS - lane.reading)))
                : SHARDS_PER_SLICE;
    }

    /** Starts the read of one slice, and returns a deposit for it. */
    private long start(Lane lane) {
        boolean newest = ++lane.started % NEWEST_EVERY == 0 || (!lane.queue.isEmpty() && lane.queue.getLast().crowded);
        List<Read> reads = new ArrayList<>();
        int shards = shardsPerSlice(lane);
        while (reads.size() < shards && !lane.queue.isEmpty()) {
            Waiting next = newest ? lane.queue.removeLast() : lane.queue.removeFirst();
            Backlog backlog = next.backlog;
            if (isHeldBack(backlog)) {
                ahead.add(next);
            } else if (backlog.isWanted()) {
                reads.add(new Read(take(next), backlog.shard(), backlog.from(), backlog.last(), backlog.pastTerm(),
                        convoys.has(backlog.shard())));
            } else {
                send(take(next).backlog, 0, Slice.NONE);
            }
        }
        if (reads.isEmpty()) {
            return 0;
        }
        int bytes = sliceBytes(lane);
        lane.reading++;
        return loop.startSlice(lane.urgency, () -> read(reads, bytes), (slices, nanos) -> {
            lane.reading--;
            reads.subList(slices.size(), reads.size()).forEach(unread -> requeue(unread.waiting));
            int gain = gainPercent(reads, slices);
            long sent = slices.stream().mapToLong(Slice::bytes).sum();
            long cost = nanos + Credits.unseenNanos(sent);
            loop.budget.charge(lane.urgency, cost * gain / 100);
            long gained = slices.stream().mapToLong(Slice::entries).sum() * gain / 100;
            meter.sent(gained, sent, cost);
            pace.spent(reads.getFirst().waiting.backlog, lane.urgency, cost * gain / 100, gained);
            for (int i = 0; i < slices.size(); i++) {
                deliver(reads.get(i), slices.get(i), lane);
            }
            end(lane, gain);
        });
    }

    /**
     * How much of a slice gains on its shards, and so is paid for. The rest only keeps pace with their appends, which
     * the member would have been sent anyway. So a copy ends however small its share and however busy its shard.
     */
    private static int gainPercent(List<Read> reads, List<Slice> slices) {
        long entries = 0;
        long gained = 0;
        for (int i = 0; i < slices.size(); i++) {
            entries += slices.get(i).entries();
            gained += slices.get(i).entries() - reads.get(i).keepingPace(slices.get(i).entries());
        }
        return entries == 0 ? 100 : (int) (100 * gained / entries);
    }

    /** A link has room for about a quarter of a queue, and a busy node's window takes three quarters of that. */
    private int sliceBytes(Lane lane) {
        return loop.budget.isUnlimited()
                ? lane.sliceBytes
                : (int) Math.min(lane.sliceBytes, loop.settings.queueBytes() / 16);
    }

    /** Off the loop: a slice for each of the first few reads, until they add up to {@code bytes}. */
    private List<Slice> read(List<Read> reads, int bytes) {
        List<Slice> slices = new ArrayList<>();
        for (long left = bytes; slices.size() < reads.size() && left > 0;) {
            Read read = reads.get(slices.size());
            slices.add(reader.read(read.shard, read.from, read.pastTerm, (int) left, read.shared));
            left -= Math.max(slices.getLast().bytes(), LEAST_READ_BYTES);
        }
        return slices;
    }

    private void deliver(Read read, Slice slice, Lane lane) {
        Backlog backlog = read.waiting.backlog;
        send(backlog, read.from, slice);
        Waiting again = waiting.get(backlog);
        if (again == null) {
            return;
        }
        take(again);
        if (backlog.from() > read.last) {
            // A busy shard grows during every read, so reads alone would never bring its member back to the live stream.
            // What was appended meanwhile is still in memory.
            send(backlog, backlog.from(),
                    reader.read(read.shard, backlog.from(), backlog.pastTerm(), sliceBytes(lane), read.shared));
        } else {
            enqueue(backlog, slice.timeMillis() == 0 ? read.waiting.after : slice.timeMillis(),
                    read.sinceAfter(slice.entries()), isCrowded(backlog));
        }
    }

    /** The backlog joins again if it has more to send. */
    private void send(Backlog backlog, long from, Slice slice) {
        convoys.leave(backlog);
        backlog.send(from, slice);
        releaseAhead(other -> other.shard() == backlog.shard());
    }

    private boolean isHeldBack(Backlog backlog) {
        return convoys.isAhead(backlog) || pace.waitsItsTurn(backlog);
    }

    private void releaseAhead(Predicate<Backlog> affected) {
        ahead.removeIf(
                each -> affected.test(each.backlog) && !isHeldBack(each.backlog) && each.lane.queue.add(each));
    }

    private void end(Lane lane, int gainPercent) {
        long id = ++lane.lastId;
        lane.way.sent(id, loop.now());
        lane.activeAt = loop.now();
        flusher.send(lane.node, new Message.SliceEnd(id, lane.urgency, gainPercent));
    }
}
