package dev.hawser.lab.torture.faults;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

final class ProcessFaults {
    private ProcessFaults() {}

    static void kill(Step step, List<Integer> nodes) throws IOException, InterruptedException {
        step.note(nodes);
        crash(step, nodes);
        step.linger();
        restart(step, nodes);
    }

    /** Every node is killed, and a minority stays away until the rest have been vouched for and take writes. */
    static void vouch(Step step) throws IOException, InterruptedException {
        List<Integer> away = step.disks.damagedOrAny(step);
        operateOn(step, "vouch", restartWithout(step, away));
        step.lingerWithWrites();
        restart(step, away);
        Changes.restoreAll(step);
    }

    /** The same, but the minority is declared lost, and again after a second blackout. */
    static void lose(Step step) throws IOException, InterruptedException {
        List<Integer> away = step.disks.damagedOrAny(step);
        restartWithout(step, away);
        operateOn(step, "lost", away);
        step.lingerWithWrites();
        restartWithout(step, away);
        operateOn(step, "lost", away);
        step.lingerWithWrites();
        restart(step, away);
        Changes.restoreAll(step);
    }

    /** Returns the members that are back. */
    private static List<Integer> restartWithout(Step step, List<Integer> away)
            throws IOException, InterruptedException {
        List<Integer> back = step.rig.members().stream().filter(node -> !away.contains(node)).toList();
        crash(step, step.rig.everyone());
        restart(step, back);
        step.linger();
        return back;
    }

    private static void operateOn(Step step, String verb, List<Integer> nodes)
            throws IOException, InterruptedException {
        step.operate(
                Stream.concat(Stream.of("node", verb), nodes.stream().map(String::valueOf)).toArray(String[]::new));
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
        step.rig.cluster.start(nodes.stream().filter(node -> !step.rig.isLeaving(node)).toList(), _ -> {});
        each(step, nodes.stream().filter(step.rig::isLeaving).toList(), step.rig.cluster::start);
    }

    static void pause(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = step.minority();
        step.note(nodes);
        each(step, nodes, step.rig.cluster::pause);
        step.linger();
        each(step, nodes, step.rig.cluster::resume);
    }

    /** The busiest leader is stopped again and again, as by a CPU quota, and never for long enough to be thought down. */
    static void stutter(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = List.of(step.busiestLeader());
        int stopped = step.random.nextInt(25, 150);
        int running = step.random.nextInt(20, 100);
        int times = step.random.nextInt(2000, 5000) / (stopped + running);
        step.note(nodes + " " + times + " times, for " + stopped + " ms in every " + (stopped + running));
        for (int i = 0; i < times; i++) {
            each(step, nodes, step.rig.cluster::pause);
            Thread.sleep(stopped);
            each(step, nodes, step.rig.cluster::resume);
            Thread.sleep(running);
        }
    }

    /** A node that is being removed may have stopped for good. */
    private static void each(Step step, Collection<Integer> nodes, Parallel.Action<Integer> action)
            throws IOException, InterruptedException {
        for (int node : nodes) {
            try {
                action.apply(node);
            } catch (IOException | CliException e) {
                if (!step.rig.isLeaving(node)) {
                    throw e;
                }
            }
        }
    }
}
