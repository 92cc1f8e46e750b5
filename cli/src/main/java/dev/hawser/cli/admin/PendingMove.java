package dev.hawser.cli.admin;

import dev.hawser.cli.cluster.Ports;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.Profile;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.transport.Addresses;
import dev.hawser.transport.Identity;
import dev.hawser.transport.Trust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * A node's new address that the directory has yet to record. Such moves wait in a file beside the admin profile, so that
 * every command can reach the nodes meanwhile.
 *
 * @param from the client address in the directory; the move lapses when that changes
 * @param port the first of the node's three
 */
record PendingMove(int node, String from, String host, int port) {
    private static final int PROBES_AT_ONCE = 64;

    NodeSpec spec(String zone) {
        return Ports.node(node, zone, host, port);
    }

    ClientOptions.Detour detour() {
        return new ClientOptions.Detour(node, from, spec("").client());
    }

    boolean isOpenIn(Topology topology) {
        return topology.hasNode(node) && !topology.node(node).removed()
                && topology.node(node).spec().client().equals(from) && !from.equals(spec("").client());
    }

    static Path file(Path profile) {
        return profile.resolveSibling(profile.getFileName() + ".moves");
    }

    /** Without those that were given up. */
    static List<PendingMove> load(Path profile) throws IOException {
        if (!Files.exists(file(profile))) {
            return List.of();
        }
        Profile admin = Profile.load(profile);
        Trust trust = new Trust(admin.cluster(), Set.of(Identity.Role.NODE), admin::roots);
        return new SettingsFile(file(profile), "list of moves", List.of("move")).all("move", PendingMove::parse)
                .stream()
                .gather(Gatherers.mapConcurrent(PROBES_AT_ONCE,
                        move -> Stream.of(move).filter(each -> !each.hasGoneBack(trust))))
                .flatMap(kept -> kept).toList();
    }

    /** After a swap, another node answers at either address. */
    private boolean hasGoneBack(Trust trust) {
        return ReplacedCluster.nodeAt(spec("").client(), trust) != node && ReplacedCluster.nodeAt(from, trust) == node;
    }

    static void save(Path profile, List<PendingMove> moves) throws IOException {
        if (!moves.isEmpty()) {
            PrivateFiles.replace(file(profile), moves.stream()
                    .map(move -> "move = " + move.node + " " + move.from + " " + move.spec("").peer() + "\n")
                    .collect(Collectors.joining("", "# Moves that `hawser node address` has yet to record.\n", "")));
        } else if (Files.exists(file(profile))) {
            PrivateFiles.delete(file(profile));
        }
    }

    private static PendingMove parse(String line) {
        String[] words = line.split("\\h+", -1);
        if (words.length != 3) {
            throw new IllegalArgumentException("expected a node, its old client address and its new peer address");
        }
        int port = Addresses.parse(words[2]).getPort();
        return new PendingMove(Integer.parseInt(words[0]), words[1], words[2].substring(0, words[2].lastIndexOf(':')),
                port);
    }
}
