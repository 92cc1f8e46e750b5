package dev.hawser.lab.torture.faults;

import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.rig.Shim;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

final class ShimFaults {
    private static final List<Duration> JUMPS = List.of(Duration.ofSeconds(2), Duration.ofMinutes(20),
            Duration.ofHours(13), Duration.ofDays(400));
    private static final List<Integer> SYNC_DELAYS = List.of(10, 30, 60, 200);
    private static final List<Integer> STORE_DELAYS = List.of(100, 1000, Integer.MAX_VALUE);

    private ShimFaults() {}

    static void fill(Step step) throws IOException, InterruptedException {
        turn(step, step.random.nextInt(5) == 0 ? step.rig.members() : step.minority(), Shim.Dial.DISK_FULL, 1);
    }

    static void stall(Step step) throws IOException, InterruptedException {
        turn(step, step.minority(), step.random.nextBoolean() ? Shim.Dial.SYNC_STALLED : Shim.Dial.WRITE_STALLED, 1);
    }

    static void slowSyncs(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = step.random.nextBoolean() ? step.rig.members() : step.minority();
        step.note(nodes);
        impair(step, nodes, Shim.Dial.SYNC_DELAY_MILLIS, SYNC_DELAYS.get(step.random.nextInt(SYNC_DELAYS.size())));
    }

    /** Writes go through and syncs do not, on all nodes but two. Whatever commits meanwhile was not durable. */
    static void stallMajority(Step step) throws IOException, InterruptedException {
        Set<Integer> nodes = new TreeSet<>(step.rig.everyone());
        nodes.removeAll(step.victims(2));
        step.note(nodes);
        set(step, nodes, Shim.Dial.SYNC_STALLED, 1);
        long start = step.recorder.now();
        step.linger();
        step.recorder.add(new Line.Fence(Line.Fence.Kind.NO_SYNC, start, step.recorder.now(), nodes));
        set(step, nodes, Shim.Dial.SYNC_STALLED, 0);
    }

    static void fillStore(Step step) throws IOException, InterruptedException {
        impairStore(step, Shim.Dial.STORE_FULL, 1);
    }

    /** From a store that is far away to one that hangs for as long as the fault lasts. */
    static void slowStore(Step step) throws IOException, InterruptedException {
        impairStore(step, Shim.Dial.STORE_DELAY_MILLIS, STORE_DELAYS.get(step.random.nextInt(STORE_DELAYS.size())));
    }

    private static void impairStore(Step step, Shim.Dial dial, long value) throws IOException, InterruptedException {
        impair(step, step.rig.everyone(), dial, value);
    }

    private static void impair(Step step, Collection<Integer> nodes, Shim.Dial dial, long value)
            throws IOException, InterruptedException {
        step.note(dial + "=" + value);
        set(step, nodes, dial, value);
        try {
            step.lingerWithWritesIfAlone();
        } finally {
            set(step, nodes, dial, 0);
        }
    }

    /** The wall clock jumps, and later jumps back. */
    static void jumpClocks(Step step) throws IOException, InterruptedException {
        long seconds = JUMPS.get(step.random.nextInt(JUMPS.size())).toSeconds();
        turn(step, step.victims(1 + step.random.nextInt(4)), Shim.Dial.CLOCK_OFFSET_SECONDS,
                step.random.nextBoolean() ? seconds : -seconds);
    }

    private static void turn(Step step, List<Integer> nodes, Shim.Dial dial, long value)
            throws IOException, InterruptedException {
        step.note(nodes + " " + dial + "=" + value);
        set(step, nodes, dial, value);
        step.linger();
        set(step, nodes, dial, 0);
    }

    private static void set(Step step, Collection<Integer> nodes, Shim.Dial dial, long value) throws IOException {
        for (int node : nodes) {
            step.rig.shim().set(node, dial, value);
        }
    }
}
