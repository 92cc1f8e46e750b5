package dev.hawser.node.admin;

import dev.hawser.client.HawserClient;
import dev.hawser.directory.Credential;
import dev.hawser.directory.Genesis;
import dev.hawser.directory.NodeEntry;
import dev.hawser.directory.Outcome;
import dev.hawser.directory.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The calling side of {@link AdminOperations}. It works over any client that has an admin credential. */
public final class AdminClient {
    static final String STATUS = "status";
    static final String DIRECTORY = "directory";
    static final String VERSION = "directory-version";
    static final String GENESIS = "genesis";
    static final String ORDER = "order";
    static final String VOUCH = "vouch";
    static final String ANNOUNCE = "announce";
    static final String TENANTS = "tenants";
    static final String CREDENTIALS = "credentials";
    static final String AUDIT = "audit";
    private static final int MANY = 1 << 20;
    private static final long ELECTION_MILLIS = 500;
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    /** A first call to each node takes a handshake, and they share one thread. */
    private static final Duration PATIENCE_PER_NODE = Duration.ofMillis(20);

    private final HawserClient client;

    public AdminClient(HawserClient client) {
        this.client = client;
    }

    /** Asks every node for its report. It fails only if no node gives the directory. */
    public CompletableFuture<ClusterStatus> status() {
        return directoryAt(0).thenCompose(this::statusAfter).thenCompose(this::lookAgain);
    }

    /** Reports are of different moments, so a shard whose leader changed between two of them seems to have none. */
    private CompletableFuture<ClusterStatus> lookAgain(ClusterStatus first) {
        Set<Integer> nodes = first.nodesOfLeaderlessShards();
        if (nodes.isEmpty()) {
            return CompletableFuture.completedFuture(first);
        }
        return CompletableFuture
                .supplyAsync(() -> nodes, CompletableFuture.delayedExecutor(ELECTION_MILLIS, TimeUnit.MILLISECONDS))
                .thenCompose(this::reports).thenApply(later -> first.withSecondLook(later.given()));
    }

    /** For polling: it asks each node once, and fetches the directory only if one has a later one than {@code known}. */
    public CompletableFuture<ClusterStatus> statusAfter(DirectoryView known) {
        return reports(members(known.topology())).thenCompose(first -> newest(known, first.given().values().stream()
                .collect(Collectors.toMap(NodeStatus::node, NodeStatus::directoryVersion)))
                .thenCompose(view -> complete(view, first)));
    }

    /** Asks the nodes that only the later directory names, and forgets those that it has removed. */
    private CompletableFuture<ClusterStatus> complete(DirectoryView view, Answers<NodeStatus> first) {
        List<Integer> members = members(view.topology());
        return reports(members.stream()
                .filter(node -> !first.given().containsKey(node) && !first.failed().containsKey(node)).toList())
                .thenApply(all -> {
                    all.given().putAll(first.given());
                    all.failed().putAll(first.failed());
                    all.given().keySet().retainAll(members);
                    all.failed().keySet().retainAll(members);
                    return new ClusterStatus(view, all.given(), all.failed());
                });
    }

    public CompletableFuture<Answers<NodeStatus>> reports(Collection<Integer> nodes) {
        HawserClient brief = patientFor(nodes);
        return Answers.of(nodes, node -> brief.callAsync(node, STATUS, new byte[0]).thenApply(bytes -> {
            NodeStatus report = WireReader.whole(bytes, NodeStatus::read);
            WireReader.require(report.node() == node, "it reports as another node");
            return report;
        }));
    }

    /** The directory version that each node has. */
    public CompletableFuture<Answers<Long>> versions(Collection<Integer> nodes) {
        return callEach(nodes, VERSION, bytes -> WireReader.whole(bytes, WireReader::number));
    }

    /** Runs an operation that takes no input on all the nodes at once. */
    public <T> CompletableFuture<Answers<T>> callEach(Collection<Integer> nodes, String operation,
            Function<byte[], T> decode) {
        HawserClient brief = patientFor(nodes);
        return Answers.of(nodes, node -> brief.callAsync(node, operation, new byte[0]).thenApply(decode));
    }

    private HawserClient patientFor(Collection<Integer> nodes) {
        return client.withTimeout(PATIENCE.plus(PATIENCE_PER_NODE.multipliedBy(nodes.size())));
    }

    /** The latest directory that any of its own members has. It needs no quorum. */
    public CompletableFuture<DirectoryView> directory() {
        return directoryAt(0).thenCompose(view -> versions(view.topology().placement(Shards.DIRECTORY).hosts().stream()
                .filter(node -> !view.topology().node(node).removed()).toList())
                .thenCompose(versions -> newest(view, versions.given())));
    }

    private CompletableFuture<DirectoryView> newest(DirectoryView known, Map<Integer, Long> versions) {
        return versions.entrySet().stream().filter(each -> each.getValue() > known.version())
                .max(Map.Entry.comparingByValue()).map(best -> directoryAt(best.getKey()).exceptionally(_ -> known))
                .orElseGet(() -> CompletableFuture.completedFuture(known));
    }

    private CompletableFuture<DirectoryView> directoryAt(int node) {
        return client.callAsync(node, DIRECTORY, new byte[0])
                .thenApply(bytes -> WireReader.whole(bytes, DirectoryView::read));
    }

    public Genesis genesis() {
        return Genesis.decode(client.call(0, GENESIS, new byte[0]));
    }

    /** Submits a signed order to the directory's leader. It is safe to repeat. */
    public Outcome order(byte[] record) {
        return WireReader.whole(client.call(0, ORDER, record), Outcome::read);
    }

    /** Writes to a node's log who is about to do what to it. */
    public void announce(int node, String actor, String action) {
        client.call(node, ANNOUNCE, new WireWriter().string(actor).string(action).toBytes());
    }

    /** Returns how many of the node's replicas it applied to. */
    public int vouch(Vouch vouch) {
        WireWriter out = new WireWriter();
        vouch.write(out);
        return Integer.parseInt(new String(client.call(vouch.node(), VOUCH, out.toBytes()), StandardCharsets.US_ASCII));
    }

    /** By name. */
    public List<TenantInfo> tenants(int node) {
        return pages(node, TENANTS, TenantInfo::read, seen -> seen.getLast().name());
    }

    /** By name, and without the halves of their hashes that are not their names. */
    public List<Credential> credentials(int node) {
        return pages(node, CREDENTIALS, Credential::read, seen -> seen.getLast().name());
    }

    /** Oldest first. */
    public List<Outcome> audit(int node) {
        return pages(node, AUDIT, Outcome::read, seen -> auditKey(seen.getLast()));
    }

    private <T> List<T> pages(int node, String operation, Function<WireReader, T> readItem,
            Function<List<T>, String> cursor) {
        List<T> items = new ArrayList<>();
        List<T> page;
        do {
            byte[] after = new WireWriter().string(items.isEmpty() ? "" : cursor.apply(items)).toBytes();
            page = WireReader.whole(client.call(node, operation, after), in -> in.list(MANY, readItem));
        } while (items.addAll(page));
        return items;
    }

    /** Sorts as the log does. */
    static String auditKey(Outcome outcome) {
        return HexFormat.of().toHexDigits(outcome.index()) + HexFormat.of().toHexDigits(outcome.order().high());
    }

    private static List<Integer> members(Topology topology) {
        return topology.members().stream().map(NodeEntry::id).toList();
    }
}
