package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Retires the keys of a shard's earlier members when it comes to need a larger majority. Backups of their bundles could
 * otherwise run as the small cluster that it was, and no caller could tell. The new keys go in the order that grows the
 * shard, so a bundle that has one knows of the growth. See journal/growth-retires-keys.md.
 */
record Growth(Admin admin) {

    /** The nodes that have held a shard which the plan grows, since it last needed so large a majority. */
    static List<Integer> outgrown(Topology topology, List<Change.Place> plan) {
        Set<Integer> nodes = new TreeSet<>();
        for (Change.Place place : plan) {
            int majority = Shards.majority(place.voters().size());
            topology.placement(place.shard()).generations().reversed().stream()
                    .takeWhile(earlier -> Shards.majority(earlier.voters().size()) < majority)
                    .forEach(earlier -> nodes.addAll(earlier.voters()));
        }
        return nodes.stream().filter(node -> !topology.node(node).removed()).toList();
    }

    /** Refuses the plan if one of those nodes cannot be given a key. */
    List<Change.IssueKey> keysFor(ClusterStatus status, List<Change.Place> plan) throws InterruptedException {
        List<Integer> due = outgrown(status.topology(), plan);
        if (due.isEmpty()) {
            return List.of();
        }
        List<IssuedKey> keys = new Rotation(admin, admin.authority()).sign(status, due);
        Set<Integer> missing = new TreeSet<>(due);
        keys.forEach(key -> missing.remove(key.keyCertificate().node()));
        if (!missing.isEmpty()) {
            throw CliException.failed("no shard was moved: shards would gain copies, which retires the keys of their"
                    + " earlier members, and " + Names.nodes(missing) + " gave no answer. Start what is down, or"
                    + " `hawser node remove` it, and then run `hawser shards rebalance`");
        }
        return keys.stream().map(Change.IssueKey::new).toList();
    }

    /** Waits until the keys that the order replaced are retired, and updates the operator's trust files. */
    void finish(List<Change> ordered, Waiting waiting, Terminal terminal) throws InterruptedException {
        if (ordered.stream().noneMatch(Change.IssueKey.class::isInstance)) {
            return;
        }
        Rotation rotation = new Rotation(admin, admin.authority());
        rotation.follow(ordered);
        String grown = "shards gain copies, so the earlier keys of " + Names.nodes(rotation.issued()) + " are ";
        rotation.noteNames(terminal);
        if (waiting.noWait) {
            terminal.note("hawser: " + grown + "being retired. Wait until `hawser status` shows no key that is not yet"
                    + " in use. " + TrustFiles.HAND_OUT);
            return;
        }
        Rotation.Remaining remaining = rotation.await(waiting.deadline(), terminal);
        TrustFiles.refresh(admin, admin.secrets().profile(), terminal);
        if (!remaining.none()) {
            throw CliException.failed(grown + "being retired, which is not finished; `hawser status` says what it"
                    + " waits for. Once it is, hand out the files from `hawser trust export`");
        }
        terminal.note("hawser: " + grown + "retired. " + TrustFiles.HAND_OUT);
    }
}
