package dev.hawser.lab.torture.faults;

import dev.hawser.cli.support.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Empties, rolls back and damages data folders, never more than two at a time. */
final class Disks {
    private static final int MOST_BAD = 2;
    private static final int LOOKS_FOR_DATA = 200;

    /** Nodes that may hold a flipped bit that nothing has read yet. They count as bad until they are emptied. */
    private final Set<Integer> damaged = new TreeSet<>();

    void empty(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = choose(step);
        ProcessFaults.crash(step, nodes);
        for (int node : nodes) {
            wipe(step, node);
        }
        step.linger();
        ProcessFaults.restart(step, nodes);
    }

    void rollBack(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = choose(step);
        haveCopies(step, nodes);
        ProcessFaults.crash(step, nodes);
        for (int node : nodes) {
            restore(step, node);
        }
        ProcessFaults.restart(step, nodes);
    }

    void flipBits(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = choose(step);
        ProcessFaults.crash(step, nodes);
        for (int node : nodes) {
            flip(step, node);
        }
        ProcessFaults.restart(step, nodes);
    }

    /** No node is left running that could tell the bad disks from the good. */
    void spoilWhileAllAreDown(Step step) throws IOException, InterruptedException {
        List<Integer> nodes = choose(step);
        haveCopies(step, nodes);
        List<Integer> everyone = step.rig.everyone();
        ProcessFaults.crash(step, everyone);
        for (int node : nodes) {
            switch (step.random.nextInt(4)) {
                case 0 -> wipe(step, node);
                case 1 -> flip(step, node);
                default -> restore(step, node);
            }
        }
        ProcessFaults.restart(step, everyone);
    }

    /** A minority, outside which every disk is sound. */
    List<Integer> damagedOrAny(Step step) {
        return choose(step, damaged.size());
    }

    private List<Integer> choose(Step step) {
        return choose(step, 0);
    }

    private List<Integer> choose(Step step, int least) {
        damaged.retainAll(step.rig.members());
        List<Integer> nodes = Stream.concat(damaged.stream(), step.victims(MOST_BAD).stream()).distinct()
                .limit(Math.max(least, 1 + step.random.nextInt(MOST_BAD))).toList();
        step.note(nodes);
        return nodes;
    }

    /** A copy is kept for later steps, so some disks go back by minutes, and across rotations and moves. */
    private static void haveCopies(Step step, List<Integer> nodes) throws IOException, InterruptedException {
        boolean anew = step.random.nextInt(3) == 0;
        List<Integer> lacking = nodes.stream().filter(node -> anew || !Files.exists(step.rig.copyOfDisk(node)))
                .toList();
        if (!lacking.isEmpty()) {
            ProcessFaults.crash(step, lacking);
            for (int node : lacking) {
                step.rig.copyDisk(node);
            }
            ProcessFaults.restart(step, lacking);
            step.note("copied " + lacking + " and ran");
            step.linger();
        }
    }

    private void wipe(Step step, int node) throws IOException {
        Path data = step.rig.cluster.node(node).data();
        Folders.delete(data);
        Files.createDirectory(data);
        if (damaged.remove(node)) {
            Folders.delete(step.rig.copyOfDisk(node));
        }
        step.note("emptied " + node);
    }

    private static void restore(Step step, int node) throws IOException, InterruptedException {
        step.rig.putBackDisk(node);
        step.note("rolled back " + node);
    }

    private void flip(Step step, int node) throws IOException {
        damaged.add(node);
        List<Path> files;
        try (Stream<Path> all = Files.walk(step.rig.cluster.node(node).data())) {
            files = all.filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0).sorted().toList();
        }
        for (int flips = 1 + step.random.nextInt(4); flips > 0; flips--) {
            Path path = files.get(step.random.nextInt(files.size()));
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                // Files are laid out ahead of use, so it looks for a byte that has been written.
                long at = 0;
                int value = 0;
                for (int look = 0; look < LOOKS_FOR_DATA && value == 0; look++) {
                    at = step.random.nextLong(file.length());
                    file.seek(at);
                    value = file.read();
                }
                file.seek(at);
                file.write(value ^ (1 << step.random.nextInt(8)));
                step.note("flipped " + node + ":" + path.getFileName() + "@" + at);
            }
        }
    }

}
