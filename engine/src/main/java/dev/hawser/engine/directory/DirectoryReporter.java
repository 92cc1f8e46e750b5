package dev.hawser.engine.directory;

import dev.hawser.directory.Build;
import dev.hawser.directory.records.Reports;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.Overlay;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells the directory what only this node can see: that it uses a new key, and which of its peers stay away. */
public final class DirectoryReporter {
    private static final long REPEAT_ABSENCE_NANOS = 60_000_000_000L;
    /** These reports go on for as long as the spare is away, and each counts for twice this. */
    private static final long REPEAT_SPARE_NANOS = 300_000_000_000L;
    private static final long CUT_OFF_NANOS = 10_000_000_000L;

    private final Loop loop;
    private final Flusher flusher;
    private final FailureDetector failureDetector;
    private final DirectoryWriter directoryWriter;
    /** When to report each peer that is away now. */
    private final Map<Integer, Long> reportAt = new TreeMap<>();
    /** Finding them walks every shard of the cluster, so it is done once for each version of the directory. */
    private Set<Integer> peers = Set.of();
    /** The neighbours that hold no shard. */
    private List<Integer> spares = List.of();
    private long peersAt = -1;
    private long rankSeen;
    private long directoryHeardAt;
    /** The newest key ordered for this node, and a directory version that includes the order. */
    private @Nullable IssuedKey offered;
    private long offeredBy;
    private volatile @Nullable IssuedKey issuedKey;

    public DirectoryReporter(Loop loop, Flusher flusher, FailureDetector failureDetector,
            DirectoryWriter directoryWriter) {
        this.loop = loop;
        this.flusher = flusher;
        this.failureDetector = failureDetector;
        this.directoryWriter = directoryWriter;
        directoryHeardAt = loop.now();
    }

    @Nullable
    public IssuedKey issuedKey() {
        return issuedKey;
    }

    /**
     * A key may be under an authority that only its own order names. If that order were lost, nobody could check this
     * node's votes, and the directory could not publish it again. So the key waits until a majority of some shard has
     * synced the order.
     */
    private void reviewIssuedKey() {
        IssuedKey newest = loop.directory.issuedKey(loop.self());
        if (newest == null || newest.equals(issuedKey)) {
            return;
        }
        if (!newest.equals(offered)) {
            offered = newest;
            offeredBy = loop.directory.version();
        }
        Topology topology = loop.directory.topology();
        List<List<Integer>> sets = topology.hostedShards(loop.self()).stream()
                .map(shard -> topology.placement(shard).current()).toList();
        if (sets.isEmpty() || sets.stream().anyMatch(voters -> voters.stream()
                .filter(node -> failureDetector.hasSyncedDirectory(node, offeredBy))
                .count() >= Shards.majority(voters.size()))) {
            issuedKey = newest;
            loop.platform.directoryChanged();
        }
    }

    /** Whether no chain of peers has led to the directory's leader for longer than an election takes. */
    public boolean isCutOff() {
        return !hearsDirectory() && loop.now() - directoryHeardAt > CUT_OFF_NANOS;
    }

    private boolean hearsDirectory() {
        return failureDetector.directoryHops() < Heartbeat.UNREACHABLE_HOPS;
    }

    public void eachSecond() {
        directoryHeardAt = hearsDirectory() ? loop.now() : directoryHeardAt;
        reviewIssuedKey();
        long rank = flusher.signer().keyCertificate().rank();
        // The report retires the old key, so it waits for links and callers to change to the new one.
        if (rank == rankSeen && rank > loop.directory.keyFloor(loop.self()) && !loop.platform.isMovingCallers()) {
            flusher.seal(Reports.keyInUseDigest(loop.cluster()),
                    seal -> loop.later(() -> directoryWriter.report(Reports.keyInUse(seal))));
        }
        rankSeen = rank;
        List<Integer> away = new ArrayList<>(unreachable());
        spares.stream().filter(node -> !failureDetector.reachable(node)).forEach(away::add);
        reportAt.keySet().retainAll(away);
        long grace = TimeUnit.MILLISECONDS.toNanos(loop.settings.repairGraceMillis());
        for (int node : away) {
            if (loop.now() - reportAt.computeIfAbsent(node, _ -> loop.now() + grace) >= 0) {
                reportAt.put(node, loop.now()
                        + Math.min(grace, spares.contains(node) ? REPEAT_SPARE_NANOS : REPEAT_ABSENCE_NANOS));
                long version = loop.directory.version();
                flusher.seal(Reports.absenceDigest(loop.cluster(), node, version),
                        seal -> loop.later(() -> directoryWriter.report(Reports.absence(node, version, seal))));
            }
        }
        if (loop.directory.level() >= Build.THIRD_LEVEL) {
            loop.directory.reportedAwayBy(loop.self()).stream().filter(failureDetector::reachable)
                    .forEach(this::withdraw);
        }
    }

    private void withdraw(int node) {
        long version = loop.directory.version();
        flusher.seal(Reports.presenceDigest(loop.cluster(), node, version),
                seal -> loop.later(() -> directoryWriter.report(Reports.presence(node, version, seal))));
    }

    public List<Integer> unreachable() {
        if (peersAt != loop.directory.version()) {
            peersAt = loop.directory.version();
            Topology topology = loop.directory.topology();
            peers = topology.shardPeers(loop.self());
            spares = loop.directory.level() < Build.THIRD_LEVEL
                    ? List.of()
                    : Overlay.neighbours(topology, loop.self()).stream().filter(topology::isSpare).sorted().toList();
        }
        return peers.stream().filter(node -> !failureDetector.reachable(node)).sorted().toList();
    }
}
