package dev.hawser.engine;

import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.message.Message;
import dev.hawser.storage.DamagedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads stored runs for members that are behind: off the loop, in turn, and only as fast as each of them works.
 * Old runs each cost the receiver a signature, so a link full of them would hold up live entries for seconds. A probe
 * therefore follows each read's batches, and only its echo lets another read start.
 */
final class CatchUp {
    private static final int BATCH_BYTES = 256 << 10;
    /** Enough for a shard's whole window of uncommitted entries, and within a frame. */
    private static final int MAX_BATCH_BYTES = 12 << 20;
    /** What a run counts as at least, for its signature. */
    private static final int LEAST_RUN_BYTES = 2048;
    private static final int LOADS_PER_TASK = 16;
    private static final int TASKS_PER_PEER = 4;

    private record Load(int shard, long from, long pastTerm, Consumer<List<Run>> then) {}

    private static final class Lane {
        final ArrayDeque<Load> loads = new ArrayDeque<>();
        /** When each unanswered probe was sent, by its id. */
        final Map<Long, Long> probes = new HashMap<>();
        int tasks;
    }

    private final Loop loop;
    private final Flusher flusher;
    private final Repairs repairs;
    private final Map<Integer, Lane> lanes = new TreeMap<>();

    CatchUp(Loop loop, Flusher flusher, Repairs repairs) {
        this.loop = loop;
        this.flusher = flusher;
        this.repairs = repairs;
    }

    void load(int shard, int node, long from, long pastTerm, Consumer<List<Run>> then) {
        lanes.computeIfAbsent(node, _ -> new Lane()).loads.add(new Load(shard, from, pastTerm, then));
    }

    /** Starts what the links have room for, and returns whether anything still waits for room. */
    boolean pump(Liveness liveness) {
        boolean waiting = false;
        for (Map.Entry<Integer, Lane> entry : lanes.entrySet()) {
            Lane lane = entry.getValue();
            while (!lane.loads.isEmpty() && !liveness.reachable(entry.getKey())) {
                lane.loads.removeFirst().then.accept(List.of());
            }
            if (!lane.probes.isEmpty()) {
                lane.probes.values().removeIf(sentAt -> loop.now() - sentAt > loop.settings.failureNanos() / 2);
            }
            while (!lane.loads.isEmpty() && lane.tasks + lane.probes.size() < TASKS_PER_PEER
                    && loop.platform.hasRoom(entry.getKey())) {
                start(entry.getKey(), lane);
            }
            waiting |= !lane.loads.isEmpty() && lane.tasks + lane.probes.size() == 0;
        }
        return waiting;
    }

    /** Any ack with an echo may be the answer to one of these probes. */
    void onEcho(int from, long echo) {
        Lane lane = lanes.get(from);
        if (lane != null) {
            lane.probes.remove(echo);
        }
    }

    private void start(int node, Lane lane) {
        List<Load> loads = new ArrayList<>();
        while (loads.size() < LOADS_PER_TASK && !lane.loads.isEmpty()) {
            loads.add(lane.loads.removeFirst());
        }
        lane.tasks++;
        loop.offload(() -> read(loads), batches -> {
            lane.tasks--;
            // Those that did not fit go first next time; those that did queue again behind the other shards.
            loads.subList(batches.size(), loads.size()).reversed().forEach(lane.loads::addFirst);
            for (int i = 0; i < batches.size(); i++) {
                loads.get(i).then.accept(batches.get(i));
            }
            long id = (loop.platform.random().nextLong() >>> 3) + 1;
            lane.probes.put(id, loop.now());
            flusher.send(node, new Message.Probe(loads.getFirst().shard, id));
        });
    }

    private List<List<Run>> read(List<Load> loads) {
        List<List<Run>> batches = new ArrayList<>();
        long bytes = 0;
        long runs = 0;
        while (batches.size() < loads.size() && Math.max(bytes, runs * LEAST_RUN_BYTES) < BATCH_BYTES) {
            batches.add(read(loads.get(batches.size())));
            bytes += batches.getLast().stream().mapToLong(Run::weight).sum();
            runs += batches.getLast().size();
        }
        loop.counters.add(Counters.Kind.CATCH_UP_BYTES_SENT, bytes);
        return batches;
    }

    private List<Run> read(Load load) {
        List<Run> runs = new ArrayList<>();
        try {
            int bytes = 0;
            for (Run run = loop.store.run(load.shard, load.from); run != null;) {
                runs.add(run);
                bytes += run.weight();
                boolean enough = run.last().term() > load.pastTerm
                        ? Math.max(bytes, runs.size() * LEAST_RUN_BYTES) >= BATCH_BYTES
                        : bytes >= MAX_BATCH_BYTES;
                run = enough ? null : loop.store.run(load.shard, run.last().index() + 1);
            }
        } catch (DamagedException damage) {
            repairs.found(damage);
        }
        return runs;
    }
}
