package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.api.KeyRank;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Retires every node's key when a shard comes to need a larger majority. Backups of its earlier members' bundles could
 * otherwise run as the small cluster that it was, and any other node from then would pass their answers on. The new keys go
 * in the order that grows the shard, so a bundle that has one knows of the growth. See journal/growth-retires-keys.md.
 */
record Growth(Admin admin) {
    private static final String GROWN = "shards gain copies, so the nodes' earlier keys are ";
    private static final Duration REPORT_PATIENCE = Duration.ofSeconds(10);

    private static boolean grows(Topology topology, Change.Place place) {
        return Shards.majority(place.voters().size()) > Shards
                .majority(topology.placement(place.shard()).target().size());
    }

    /**
     * A node that has just been added to a restored cluster uses a key far above the directory's record of it. No revocation
     * would reach its next key, so it can be given none until it has reported that one.
     */
    private ClusterStatus withKeysRecorded(ClusterStatus first) throws InterruptedException {
        Deadline deadline = new Deadline(REPORT_PATIENCE);
        ClusterStatus status = first;
        while (hasUnrecordedKey(status) && deadline.pause()) {
            status = admin.status();
        }
        return status;
    }

    private static boolean hasUnrecordedKey(ClusterStatus status) {
        return status.reports().values().stream()
                .anyMatch(report -> report.keyRank() > status.topology().node(report.node()).newestRank());
    }

    /** Refuses the plan if it grows a shard, and a node cannot be given a key. */
    List<Change.IssueKey> keysFor(ClusterStatus status, List<Change.Place> plan) throws InterruptedException {
        if (plan.stream().noneMatch(place -> grows(status.topology(), place))) {
            return List.of();
        }
        List<Integer> due = status.topology().members().stream().map(NodeEntry::id).toList();
        List<IssuedKey> keys = new Rotation(admin, admin.authority()).sign(withKeysRecorded(status), due);
        Set<Integer> missing = new TreeSet<>(due);
        keys.forEach(key -> missing.remove(key.keyCertificate().node()));
        if (!missing.isEmpty()) {
            throw CliException.failed("no shard was moved: shards would gain copies, which retires every node's key,"
                    + " and " + Names.nodes(missing)
                    + " gave no answer or can take no new key yet. Start what is down, or"
                    + " `hawser node remove` it, and then run `hawser shards rebalance`");
        }
        return keys.stream().map(Change.IssueKey::new).toList();
    }

    /** For a command that stops waiting. Run again after the moves, it would find nothing to do, and say nothing of the keys. */
    static void remind(List<Change> ordered, Terminal terminal) {
        if (ordered.stream().anyMatch(Change.IssueKey.class::isInstance)) {
            terminal.note("hawser: " + GROWN + "being retired. Wait until `hawser status` shows no key that is not yet"
                    + " in use. " + TrustFiles.HAND_OUT);
        }
    }

    /** Waits until the keys that the order or the {@code earlier} moves replaced are retired, and updates the operator's trust files. */
    void finish(List<Change> ordered, List<Placement> earlier, Waiting waiting, Terminal terminal)
            throws InterruptedException {
        boolean resumes = earlier.stream()
                .anyMatch(each -> Shards.majority(each.target().size()) > Shards.majority(each.current().size()));
        if (!resumes && ordered.stream().noneMatch(Change.IssueKey.class::isInstance)) {
            return;
        }
        Rotation rotation = new Rotation(admin, admin.authority());
        if (resumes) {
            admin.evidence().lastSeen().members().stream().filter(node -> KeyRank.epoch(node.newestRank()) > 1)
                    .forEach(rotation::include);
        }
        rotation.follow(ordered);
        rotation.noteNames(terminal);
        if (waiting.noWait) {
            remind(ordered, terminal);
            return;
        }
        Rotation.Remaining remaining = rotation.await(waiting.deadline(), terminal);
        TrustFiles.refresh(admin, admin.secrets().profile(), terminal);
        if (!remaining.none()) {
            throw CliException.failed(GROWN + "being retired, which is not finished; `hawser status` says what it"
                    + " waits for. Once it is, hand out the files from `hawser trust export`");
        }
        terminal.note("hawser: " + GROWN + "retired. " + TrustFiles.HAND_OUT);
    }
}
