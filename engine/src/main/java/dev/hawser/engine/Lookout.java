package dev.hawser.engine;

import dev.hawser.directory.Directory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Tells the directory what only this node can see: that it uses a new key, and which of its peers stay away. */
final class Lookout {
    private static final long REPEAT_ABSENCE_NANOS = 60_000_000_000L;

    private final Loop loop;
    private final Flusher flusher;
    private final Liveness liveness;
    private final DirectoryDesk desk;
    /** When to report each peer that is away now. */
    private final Map<Integer, Long> reportAt = new TreeMap<>();
    private long rankSeen;

    Lookout(Loop loop, Flusher flusher, Liveness liveness, DirectoryDesk desk) {
        this.loop = loop;
        this.flusher = flusher;
        this.liveness = liveness;
        this.desk = desk;
    }

    void eachSecond() {
        long rank = flusher.signer().enrolment().rank();
        // The report retires the old key, so it waits a turn for the links to change to the new one.
        if (rank == rankSeen && rank > loop.directory.keyFloor(loop.self())) {
            flusher.seal(Directory.keyInUseDigest(loop.cluster()),
                    seal -> loop.later(() -> desk.report(Directory.keyInUseReport(seal))));
        }
        rankSeen = rank;
        List<Integer> away = unreachable();
        reportAt.keySet().retainAll(away);
        long grace = TimeUnit.MILLISECONDS.toNanos(loop.settings.repairGraceMillis());
        for (int node : away) {
            if (loop.now() - reportAt.computeIfAbsent(node, _ -> loop.now() + grace) >= 0) {
                reportAt.put(node, loop.now() + Math.min(grace, REPEAT_ABSENCE_NANOS));
                long version = loop.directory.version();
                flusher.seal(Directory.absenceDigest(loop.cluster(), node, version),
                        seal -> loop.later(() -> desk.report(Directory.absenceReport(node, version, seal))));
            }
        }
    }

    List<Integer> unreachable() {
        return loop.directory.topology().shardPeers(loop.self()).stream().filter(node -> !liveness.reachable(node))
                .sorted().toList();
    }
}
