package dev.hawser.cli.torture.faults;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

final class ProcessFaults {
    private ProcessFaults() {}

    static void kill(Step step, List<Integer> nodes) throws IOException, InterruptedException {
        step.note(nodes);
        crash(step, nodes);
        step.linger();
        restart(step, nodes);
    }

    /** All at one instant, so that none sees another go. */
    static void crash(Step step, Collection<Integer> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (int node : nodes) {
            step.rig.cluster.process(node).ifPresent(processes::add);
        }
        processes.forEach(ProcessHandle::destroyForcibly);
        for (int node : nodes) {
            step.rig.cluster.kill(node);
        }
    }

    static void restart(Step step, Collection<Integer> nodes) throws IOException, InterruptedException {
        step.rig.cluster.start(nodes, _ -> {});
    }

    static void pause(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = step.minority();
        step.note(nodes);
        for (int node : nodes) {
            step.rig.cluster.pause(node);
        }
        step.linger();
        for (int node : nodes) {
            step.rig.cluster.resume(node);
        }
    }
}
