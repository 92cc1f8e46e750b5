package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.AgreedBase;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.pki.HttpsNames;
import dev.hawser.api.Limits;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.HttpsSettings;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code node add}. */
@Command(description = "Add a node, and write the bundle that it runs from. In a local cluster, also start it and give it its share of the shards.")
public final class NodeAdd extends AdminCommand {
    record Added(int node, String zone, String config, boolean started, int shardsMoved) {}

    @Option(names = "--dir", paramLabel = "D", description = "The local cluster (default: the profile's folder).")
    private @Nullable Path dir;

    @Option(names = "--host", paramLabel = "HOST", description = "For a real machine: the name or address that others dial.")
    private @Nullable String host;

    @Option(names = "--port", paramLabel = "P", description = "The first of its three ports: peers, clients, HTTPS (default: 7400, or in a local cluster the next).")
    private @Nullable Integer port;

    @Option(names = "--zone", paramLabel = "ZONE", description = "Its zone (default, in a local cluster: the smallest).")
    private @Nullable String zone;

    @Option(names = "--out", paramLabel = "DIR", description = "For a real machine: a new folder for its bundle.")
    private @Nullable Path out;

    @Mixin
    private Waiting waiting = new Waiting();

    @Override
    protected void checkUsage() {
        requireUsage((host == null) == (out == null) && (host == null || (zone != null && dir == null)),
                "for a real machine give --host, --zone and --out; for a local cluster, neither --host nor --out");
        checkAddress(host, port);
        String problem = zone == null ? null : Limits.nameProblem("zone", zone);
        requireUsage(problem == null, String.valueOf(problem));
    }

    static void checkAddress(@Nullable String host, @Nullable Integer port) {
        requireUsage(host == null || host.matches("[A-Za-z0-9._-]+|\\[[0-9A-Fa-f:.]+]"),
                "--host takes a DNS name, an IPv4 address or an [IPv6] one; the port goes in --port");
        requireUsage(port == null || (port >= 1 && port <= 65_533), "--port is from 1 to 65533");
    }

    @Override
    protected Path adminProfile() {
        return dir != null && !hasProfile() ? ClusterFounder.adminProfile(dir) : profilePath();
    }

    @Override
    protected void run(Admin admin) throws IOException, InterruptedException {
        if (host == null || out == null || zone == null) {
            addLocal(admin);
            return;
        }
        int id = NodeIds.next(admin);
        NodeSpec node = Ports.node(id, zone, host, Objects.requireNonNullElse(port, Ports.USUAL_BASE));
        Bundle bundle = enrol(admin, node, out, Map.of());
        print(new Added(id, zone, bundle.config().toString(), false, 0), "Added node " + id + ". Move " + out + " to "
                + host + ", start it there with `hawser node run --config " + NodeConfig.FILE_NAME
                + "`, then run `hawser shards rebalance`.");
    }

    private void addLocal(Admin admin) throws IOException, InterruptedException {
        Path folder = dir != null ? dir : Objects.requireNonNull(profilePath().toAbsolutePath().getParent());
        requireUsage(dir != null || LocalCluster.existsIn(folder),
                "give --dir for a local cluster, or --host, --zone and --out for a real machine");
        LocalCluster cluster = LocalCluster.open(folder);
        if (!cluster.genesis().cluster().equals(admin.cluster())) {
            throw CliException.failed(folder + " holds another cluster than the profile's");
        }
        int id = NodeIds.next(admin);
        Topology topology = admin.directory().topology();
        LocalNode last = cluster.nodes().reversed().stream().filter(each -> each.id() < id).findFirst().orElseThrow();
        int first = Objects.requireNonNullElse(port, Addresses.parse(last.peer()).getPort() + Ports.PER_NODE);
        Ports.firstBusy(first, 1).ifPresent(busy -> {
            throw CliException.failed("port " + busy + " is in use; choose three free ones with --port");
        });
        NodeSpec node = Ports.node(id, zone != null ? zone : smallestZone(topology), "127.0.0.1", first);
        Bundle bundle = enrol(admin, node, ClusterFounder.bundleFolder(folder, id),
                NodeConfig.sharedSettings(new Bundle(ClusterFounder.bundleFolder(folder, last.id())).config()));
        Path credentials = new Bundle(ClusterFounder.bundleFolder(folder, last.id())).archiveCredentials();
        if (Files.exists(credentials)) {
            PrivateFiles.replace(bundle.archiveCredentials(), Files.readAllBytes(credentials));
        }
        cluster.rescan();
        cluster.start(id);
        int moved = new Mover(admin, waiting, terminal()).run((now, down) -> Planner.rebalance(now, down, _ -> 1))
                .size();
        print(new Added(id, node.zone(), bundle.config().toString(), true, moved),
                "Added and started node " + id + ". " + Mover.summary(moved, waiting));
    }

    private static String smallestZone(Topology topology) {
        Map<String, Integer> sizes = new TreeMap<>();
        topology.nodes().forEach(node -> sizes.merge(node.spec().zone(), node.removed() ? 0 : 1, Integer::sum));
        return Collections.min(sizes.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    /** The bundle is written first, so the directory never names a node whose keys are lost. */
    private Bundle enrol(Admin admin, NodeSpec node, Path folder, Map<String, String> settings)
            throws IOException, InterruptedException {
        Bundle bundle = new Bundle(folder);
        boolean orderedBefore = awaitsItsOrder(bundle, admin, node);
        if (!orderedBefore) {
            DirectoryView view = admin.directory();
            admin.requireClustersTime();
            Map<String, String> lines = new HashMap<>(settings);
            List<String> names = sharedNames(admin, view.topology());
            if (!names.isEmpty()) {
                lines.put(HttpsSettings.NAMES, String.join(",", names));
            }
            Bundle.create(folder, admin.requireGenuine(view.topology()), view.topology(),
                    admin.evidence().position(view.version()).orElse(null), admin.authority(), node, lines);
            Optional<byte[]> base = AgreedBase.fetch(admin.evidence());
            if (base.isPresent()) {
                PrivateFiles.replace(bundle.directoryBase(), base.get());
            }
        }
        Outcome outcome;
        try {
            outcome = admin.submit(Admin.draft(List.of(new Change.AddNode(node))));
        } catch (CliException failure) {
            if (orderedBefore) {
                throw CliException.unknown(failure.getMessage() + ". An earlier run may still add node " + node.id()
                        + ", so keep " + folder + ", and run this again");
            }
            if (failure.exitCode() != CliException.UNKNOWN) {
                discard(bundle);
            }
            throw failure;
        }
        Topology topology = admin.directory().topology();
        if (outcome.refusal() != null) {
            boolean idIsTaken = topology.hasNode(node.id());
            if (idIsTaken && topology.node(node.id()).spec().peer().equals(node.peer())) {
                throw CliException.failed("another run has added node " + node.id() + " at this address, in zone "
                        + topology.node(node.id()).spec().zone() + ". If that run"
                        + " wrote " + folder + ", start the node from there; otherwise delete the folder");
            }
            // While the id is free, an earlier run's order may yet be taken.
            if (idIsTaken || !orderedBefore) {
                discard(bundle);
            }
            throw CliException.failed(outcome.refusal());
        }
        admin.awaitSpread(outcome.index());
        ProfileFile.refreshSeeds(adminProfile(), topology, terminal());
        return bundle;
    }

    /** The directory has no node's first key, so those that still use theirs are asked for it. */
    private static List<String> sharedNames(Admin admin, Topology topology) {
        return HttpsNames.shared(topology, Admin.await(admin.calls().callEach(
                topology.members().stream().filter(node -> node.issued() == null).map(NodeEntry::id).toList(),
                AdminClient.KEY_IN_USE, IssuedKey::decode)).given());
    }

    /** Whether an interrupted run left this same node's bundle. */
    private static boolean awaitsItsOrder(Bundle bundle, Admin admin, NodeSpec node) throws IOException {
        if (!Files.exists(bundle.config())) {
            return false;
        }
        NodeConfig config = NodeConfig.load(bundle.config());
        boolean same = config.node() == node.id() && config.cluster().equals(admin.cluster())
                && config.listenPeer().equals(node.peer());
        if (same && !new KnownTrust(bundle.keys(), admin.cluster()).facts().authorities().getLast()
                .equals(admin.authority().ca())) {
            throw CliException
                    .failed(bundle.folder() + " was made under an earlier authority; delete it, and run this again");
        }
        return same;
    }

    /** Its keys would be valid for whichever node gets that id. */
    private static void discard(Bundle bundle) throws IOException {
        try (Stream<Path> keys = Files.list(bundle.keys())) {
            for (Path file : Stream.concat(keys, Stream.of(bundle.keys(), bundle.genesisFile(), bundle.config()))
                    .toList()) {
                Files.delete(file);
            }
        }
        Files.deleteIfExists(bundle.directoryBase());
    }
}
