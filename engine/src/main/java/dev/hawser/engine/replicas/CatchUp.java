package dev.hawser.engine.replicas;

import dev.hawser.consensus.Slice;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Sends stored batches to members that are behind, and only as fast as each of them works.
 * Old batches each cost the receiver a signature, so a link full of them would hold up live entries for seconds. A probe
 * therefore follows each read's batches, and only its echo lets another read start.
 *
 * <p>Shards that are behind together go through the log together, oldest entries first. The batches of one flush are then
 * read while they are in the cache, and arrive while the receiver remembers their shared signature.
 */
public final class CatchUp {
    private static final int LOADS_PER_TASK = 16;
    private static final int BUSY_TASKS_PER_PEER = 4;
    /** With no appends to delay, a longer queue keeps the receiver's threads fed. */
    private static final int IDLE_TASKS_PER_PEER = 8;

    /** The sealed batches that all of a lane's shards read in one round. */
    private static final int ROUND_RUNS = 8192;
    /** So often, a read serves the newest entries instead: a shard that is nearly level must not wait for a copy. */
    private static final int NEWEST_EVERY = 8;

    /** {@code after} is the time of the entry before, if this goes on from another load, and otherwise 0. */
    record Load(int shard, long from, long pastTerm, Consumer<Slice> then, long after, long number) {}

    private static final class Lane {
        final TreeSet<Load> loads = new TreeSet<>(
                Comparator.comparingLong(Load::after).thenComparingLong(Load::number));
        /** When each unanswered probe was sent, by its id. */
        final Map<Long, Long> probes = new HashMap<>();
        int tasks;
        long started;
    }

    private final Loop loop;
    private final Flusher flusher;
    private final CatchUpReader reader;
    private final Map<Integer, Lane> lanes = new TreeMap<>();
    private long loadCount;
    /** While a batch is being delivered, the time of its last entry. */
    private long deliveredThrough;

    public CatchUp(Loop loop, Flusher flusher, Repairs repairs) {
        this.loop = loop;
        this.flusher = flusher;
        reader = new CatchUpReader(loop, repairs);
    }

    void load(int shard, int node, long from, long pastTerm, Consumer<Slice> then) {
        lanes.computeIfAbsent(node, _ -> new Lane()).loads
                .add(new Load(shard, from, pastTerm, then, deliveredThrough, loadCount++));
    }

    /** Starts what the links have room for, and returns whether anything still waits for room. */
    public boolean pump(FailureDetector failureDetector, boolean idle) {
        int mostTasks = idle ? IDLE_TASKS_PER_PEER : BUSY_TASKS_PER_PEER;
        boolean waiting = false;
        for (Map.Entry<Integer, Lane> entry : lanes.entrySet()) {
            Lane lane = entry.getValue();
            while (!lane.loads.isEmpty() && !failureDetector.reachable(entry.getKey())) {
                lane.loads.removeFirst().then.accept(Slice.NONE);
            }
            if (!lane.probes.isEmpty()) {
                lane.probes.values().removeIf(sentAt -> loop.now() - sentAt > loop.timeouts.retry());
            }
            while (!lane.loads.isEmpty() && lane.tasks + lane.probes.size() < mostTasks
                    && loop.platform.hasRoom(entry.getKey())) {
                start(entry.getKey(), lane);
            }
            waiting |= !lane.loads.isEmpty() && lane.tasks + lane.probes.size() == 0;
        }
        return waiting;
    }

    /** Any ack with an echo may be the answer to one of these probes. */
    public void onEcho(int from, long echo) {
        Lane lane = lanes.get(from);
        if (lane != null) {
            lane.probes.remove(echo);
        }
    }

    private void start(int node, Lane lane) {
        boolean newest = ++lane.started % NEWEST_EVERY == 0;
        int mostRuns = Math.clamp(ROUND_RUNS / lane.loads.size(), CatchUpReader.MOST_RUNS / LOADS_PER_TASK,
                CatchUpReader.MOST_RUNS);
        List<Load> loads = new ArrayList<>();
        while (loads.size() < LOADS_PER_TASK && !lane.loads.isEmpty()) {
            loads.add(newest ? lane.loads.removeLast() : lane.loads.removeFirst());
        }
        lane.tasks++;
        loop.offload(() -> reader.read(loads, mostRuns * CatchUpReader.LEAST_RUN_BYTES), batches -> {
            lane.tasks--;
            lane.loads.addAll(loads.subList(batches.size(), loads.size()));
            for (int i = 0; i < batches.size(); i++) {
                deliver(loads.get(i), batches.get(i));
            }
            long id = Message.Probe.idFrom(loop.platform.random().nextLong());
            lane.probes.put(id, loop.now());
            flusher.send(node, new Message.Probe(loads.getFirst().shard, id));
        });
    }

    private void deliver(Load load, Slice slice) {
        deliveredThrough = slice.timeMillis() == 0 ? load.after : slice.timeMillis();
        load.then.accept(slice);
        deliveredThrough = 0;
    }
}
