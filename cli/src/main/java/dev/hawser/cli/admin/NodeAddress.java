package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.Sparing;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.client.ClientOptions.Detour;
import dev.hawser.client.Profile;
import dev.hawser.directory.Build;
import dev.hawser.directory.placement.TopologyEdit;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code node address}. */
@Command(description = "Move a node to another host or other ports, and renew its HTTPS certificate. If all have moved, start them, and run it for each. It is safe to run again.")
public final class NodeAddress extends HawserCommand {
    /**
     * {@code recorded} is false while the move waits for the directory.
     *
     * @param uncertified the moved nodes whose HTTPS certificates may not name their hosts yet
     */
    record Moved(int node, String peer, String client, String http, boolean recorded, List<Integer> uncertified) {}

    private static final Duration PATIENCE = Duration.ofSeconds(20);
    /** After a restart the directory needs all its members, so a mere majority is not waited for long. */
    private static final Duration MAJORITY_PATIENCE = Duration.ofSeconds(3);
    private static final int MOST_PORTS_TRIED = 16;

    @Parameters(paramLabel = "N", description = "The node.")
    private int node;

    @Option(names = "--host", paramLabel = "HOST", required = true, description = "The name or address that others dial from now on.")
    private String host = "";

    @Option(names = "--port", paramLabel = "P", description = "The first of its three ports: peers, clients, HTTPS (default: as before).")
    private @Nullable Integer port;

    @Override
    protected void run() throws IOException, InterruptedException {
        NodeAdd.checkAddress(host, port);
        List<PendingMove> earlier = PendingMove.load(profilePath()).stream().filter(each -> each.node() != node)
                .toList();
        Topology known = findDirectory(earlier);
        NodeSpec old = AdminCommand.member(known, node).spec();
        PendingMove move = new PendingMove(node, old.client(), host,
                Objects.requireNonNullElse(port, Addresses.parse(old.peer()).getPort()));
        List<PendingMove> moves = Stream.concat(Stream.of(move), earlier.stream().filter(each -> each.isOpenIn(known)))
                .toList();
        boolean arrived;
        try (Admin admin = Admin.connect(profilePath(), moves.stream().map(PendingMove::detour).toList())) {
            ClusterStatus status = admin.survey();
            // In a large cluster its report may have come through other nodes, from where it still is.
            String silence = status.silent().containsKey(node)
                    ? status.silent().get(node)
                    : Admin.await(admin.calls().versions(Set.of(node))).failed().get(node);
            arrived = silence == null;
            if (!arrived) {
                // Throws if the address is taken, before anyone is told to start the node there.
                new TopologyEdit(status.topology(), status.directory().version(), true)
                        .readdress(changed(status.topology(), moves));
            }
            Consumer<ClusterStatus> check = arrived
                    ? _ -> {}
                    : look -> AdminCommand.requireSpare(sparing(look),
                            "It does not answer at " + move.detour().to() + ", so start it there first (" + silence
                                    + ")");
            check.accept(arrived ? status : Judgement.lookPastLag(admin::survey, this::sparing));
            if (arrived) {
                PendingMove.save(profilePath(), moves);
                status = introduce(admin, status, moves);
            }
            if (arrived && !status.shard(Shards.DIRECTORY).serving()) {
                printWaiting(move, status);
                return;
            }
            record(admin, moves, check);
        }
        // A node that has yet to move can be given its certificate where it still is.
        List<Detour> back = arrived ? List.of() : List.of(new Detour(node, move.detour().to(), old.client()));
        try (Admin admin = Admin.connect(profilePath(), back)) {
            printRecorded(move, arrived, certify(admin, moves.stream().map(PendingMove::node).toList()));
        }
    }

    private Sparing sparing(ClusterStatus status) {
        return Sparing.ofStop(status, Set.of(node));
    }

    /** If all have moved, only the new host can say what the node's ports were. They are among the seeds' ports. */
    private Topology findDirectory(List<PendingMove> earlier) throws IOException {
        Stream<Integer> clientPorts = port != null
                ? Stream.of(port + 1)
                : Stream.concat(
                        Profile.load(profilePath()).seeds().stream().map(seed -> Addresses.parse(seed).getPort()),
                        Stream.of(Ports.USUAL_BASE + 1)).distinct().limit(MOST_PORTS_TRIED);
        List<Detour> guesses = clientPorts.map(each -> new Detour(node, null, host + ":" + each)).toList();
        try (Admin admin = Admin.connect(profilePath(),
                Stream.concat(guesses.stream(), earlier.stream().map(PendingMove::detour)).toList())) {
            return admin.bestDirectory().topology();
        }
    }

    /** Tells the nodes that answer where to look for each other, and waits for the directory if it may now form. */
    private ClusterStatus introduce(Admin admin, ClusterStatus first, List<PendingMove> moves)
            throws InterruptedException {
        Topology topology = first.topology();
        Map<Integer, String> peers = new TreeMap<>();
        topology.placement(Shards.DIRECTORY).hosts().forEach(id -> peers.put(id, topology.node(id).spec().peer()));
        moves.forEach(move -> peers.put(move.node(), move.spec("").peer()));
        Admin.await(admin.calls().hintPeers(first.reports().keySet(), peers));

        List<Integer> members = first.shard(Shards.DIRECTORY).members();
        long answering = members.stream().filter(first.reports()::containsKey).count();
        Deadline deadline = new Deadline(answering == members.size() ? PATIENCE : MAJORITY_PATIENCE);
        ClusterStatus status = first;
        while (!status.shard(Shards.DIRECTORY).serving() && answering >= Shards.majority(members.size())
                && deadline.pause()) {
            status = admin.survey();
        }
        return status;
    }

    private void record(Admin admin, List<PendingMove> moves, Consumer<ClusterStatus> check)
            throws IOException, InterruptedException {
        admin.awaitSpread(Judgement.order(admin, () -> Judgement.lookPastLag(admin::status, this::sparing), status -> {
            check.accept(status);
            List<NodeSpec> changed = changed(status.topology(), moves);
            if (changed.isEmpty() && status.level() >= Build.FIFTH_LEVEL) {
                // This voids a move elsewhere that may be under way.
                changed = List.of(status.topology().node(node).spec());
            }
            return changed.isEmpty() ? List.of() : List.of(new Change.SetAddresses(changed));
        }).index());
        ProfileFile.moveSeeds(profilePath(), moves.stream().map(PendingMove::detour).toList(), terminal());
        PendingMove.save(profilePath(), List.of());
    }

    private static List<NodeSpec> changed(Topology topology, List<PendingMove> moves) {
        return moves.stream().map(move -> move.spec(AdminCommand.member(topology, move.node()).spec().zone()))
                .filter(spec -> !spec.equals(topology.node(spec.id()).spec())).toList();
    }

    /** Only a new key brings a new certificate. Returns the nodes that have not taken one up. */
    private List<Integer> certify(Admin admin, List<Integer> nodes) throws InterruptedException {
        Rotation rotation = new Rotation(admin, admin.authority());
        rotation.start(admin.status(), nodes);
        rotation.noteNames(terminal());
        Deadline deadline = new Deadline(PATIENCE);
        List<Integer> late;
        do {
            late = rotation.issued().stream().map(admin.directory().topology()::node)
                    .filter(each -> each.keyFloor() < each.newestRank()).map(NodeEntry::id).toList();
        } while (!late.isEmpty() && deadline.pause());
        TrustFiles.refresh(admin, profilePath(), terminal());
        return Stream.concat(late.stream(), nodes.stream().filter(each -> !rotation.issued().contains(each))).sorted()
                .toList();
    }

    private void printWaiting(PendingMove move, ClusterStatus status) {
        List<Integer> missing = status.shard(Shards.DIRECTORY).members().stream()
                .filter(member -> !status.reports().containsKey(member)).toList();
        if (missing.isEmpty()) {
            throw CliException.failed("the directory's members all answer, but it takes no orders, so the move is not"
                    + " recorded; `hawser status` says why. Then run this again");
        }
        print(moved(move, false, List.of(node)), "Found node " + node + " at " + move.spec("").peer()
                + ". The move is not recorded yet, because the directory waits for " + Names.nodes(missing)
                + ". Run `hawser node address` for each; the run that completes the directory records them all."
                + " If one stays down, see `hawser status`, and then run this again.");
        exitFailed();
    }

    private void printRecorded(PendingMove move, boolean arrived, List<Integer> uncertified) {
        print(moved(move, true, uncertified), "Node " + node + " is now at " + move.spec("").peer() + "."
                + (arrived ? "" : " It does not answer there yet: set its `listen-` addresses, and start it there.")
                + (uncertified.isEmpty()
                        ? ""
                        : " HTTPS callers may refuse " + Names.nodes(uncertified) + " for want of a new certificate;"
                                + " once it runs, use `hawser keys rotate --node N`."));
    }

    private static Moved moved(PendingMove move, boolean recorded, List<Integer> uncertified) {
        NodeSpec spec = move.spec("");
        return new Moved(move.node(), spec.peer(), spec.client(), "https://" + spec.http(), recorded, uncertified);
    }
}
