package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.HttpsNames;
import dev.hawser.admin.pki.KeyRequest;
import dev.hawser.admin.pki.PublicKeys;
import dev.hawser.admin.pki.Revocations;
import dev.hawser.api.KeyRank;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.trust.ClusterMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Issues new keys to nodes. Once they are ordered, the cluster finishes the rotation whether or not anyone watches. */
final class Rotation {
    /**
     * What keeps a rotation from being finished.
     *
     * @param nodes those whose old key is not retired in the directory
     * @param shards those whose own log has yet to commit a retirement
     * @param unconfirmed the nodes through which a client could still believe an old key, as they have not heard
     */
    record Remaining(List<Integer> nodes, List<Integer> shards, Set<Integer> unconfirmed) {
        Remaining withNodes(Stream<Integer> more) {
            return new Remaining(Stream.concat(nodes.stream(), more).distinct().sorted().toList(), shards, unconfirmed);
        }

        boolean none() {
            return nodes.isEmpty() && shards.isEmpty() && unconfirmed.isEmpty();
        }
    }

    /** Keeps an order inside one entry's limit. Each order has every node and client check new routes, so few are best. */
    private static final int ORDER_BYTES = 768 << 10;
    private static final Duration ROUTES_PATIENCE = Duration.ofSeconds(5);
    private static final int MOST_UNRECORDED_KEYS = 1000;

    private final Admin admin;
    private final Authority authority;
    private final Set<Integer> gone;
    private final @Nullable Fingerprints fingerprints;
    /** The rank that each node's floor must reach. */
    private final Map<Integer, Long> goals = new TreeMap<>();
    private final Set<Integer> unissued = new TreeSet<>();
    private final Set<String> names = new TreeSet<>();
    private @Nullable List<String> given;
    private @Nullable Retirement retirement;

    Rotation(Admin admin, Authority authority) {
        this(admin, authority, Set.of(), null);
    }

    /**
     * @param gone the nodes that by the operator's word will never run again, and so need not hear of it
     * @param fingerprints needed if the session believes retired keys
     */
    Rotation(Admin admin, Authority authority, Set<Integer> gone, @Nullable Fingerprints fingerprints) {
        this.fingerprints = fingerprints;
        this.admin = admin;
        this.authority = authority;
        this.gone = gone;
    }

    /**
     * The key that a node says it uses, or 0. It can be ahead of the directory by a few key certificates. A rank that
     * no authority can have issued is ignored, as it would get the whole order refused.
     */
    static long rankInUse(Topology topology, int node, @Nullable NodeStatus report) {
        long rank = report == null ? 0 : report.keyRank();
        boolean possible = rank < KeyRank.of(topology.authorities().size(), 0)
                && KeyRank.epoch(rank) <= KeyRank.epoch(topology.node(node).newestRank()) + MOST_UNRECORDED_KEYS;
        return possible ? rank : 0;
    }

    /**
     * Signs a node's next public keys, at an epoch above any in force that it has used or been offered. A key counts once it
     * is signed, whatever becomes of its order, so this gives null in place of one that a revocation would not reach.
     */
    static @Nullable IssuedKey issue(Admin admin, Authority authority, NodeEntry node, long rankInUse, PublicKeys keys,
            List<String> names) {
        admin.requireClustersTime();
        int epoch = nextEpoch(authority.epoch(), node, rankInUse < node.keyFloor() ? 0 : rankInUse);
        return KeyRank.of(authority.epoch(), epoch) > highestUnrecorded(authority.epoch(), node, node.newestRank())
                ? null
                : authority.issue(admin.cluster(), node.spec(), epoch, keys, names);
    }

    private static int nextEpoch(int authority, NodeEntry node, long rankInUse) {
        int epoch = node.nextEpoch(rankInUse);
        // A thief can use up a node's epochs. Under a newer authority, any epoch outranks them.
        return epoch > KeyRank.MAX_EPOCH / 2 && authority > KeyRank.authority(Math.max(node.newestRank(), rankInUse))
                ? 1
                : epoch;
    }

    /** The highest rank that an authority signs without the directory, for a node whose key is of {@code rank}. */
    static long highestUnrecorded(int authority, NodeEntry node, long rank) {
        return KeyRank.of(authority, Math.min(KeyRank.MAX_EPOCH - 2,
                nextEpoch(authority, node, rank) - 1 + Revocations.UNRECORDED_KEYS));
    }

    /** Certifies these names for HTTPS, in place of those that each node has. */
    void replaceNames(List<String> httpsNames) {
        given = httpsNames;
    }

    /** Orders a new key for each of the nodes that answers. {@link #await} does so for any that answers later. */
    void start(ClusterStatus status, List<Integer> nodes) throws InterruptedException {
        unissued.addAll(nodes);
        List<IssuedKey> keys = sign(status, nodes);
        int keysPerOrder = ORDER_BYTES / keys.stream().mapToInt(each -> each.encode().length).max().orElse(1);
        for (int from = 0; from < keys.size(); from += keysPerOrder) {
            List<IssuedKey> some = keys.subList(from, Math.min(keys.size(), from + keysPerOrder));
            follow(Judgement.order(admin, () -> status.at(admin.directory()),
                    now -> some.stream().filter(key -> isUnchanged(key, status.topology(), now.topology()))
                            .map(Change.IssueKey::new).toList())
                    .changes());
        }
    }

    /** Signs a new key for each of the nodes that answers, and orders nothing. */
    List<IssuedKey> sign(ClusterStatus status, List<Integer> nodes) throws InterruptedException {
        List<Integer> asked = withProvenFloors(status.topology(),
                nodes.stream().filter(status.reports()::containsKey).toList());
        Map<Integer, KeyRequest> next = fingerprints != null
                ? fingerprints.ask(admin, asked, AdminClient.NEXT_KEYS).entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, signed -> KeyRequest.decode(signed.getValue())))
                : Admin.await(admin.calls().callEach(asked, AdminClient.NEXT_KEYS, KeyRequest::decode)).given();
        List<IssuedKey> keys = new ArrayList<>();
        new TreeMap<>(next).forEach((id, request) -> Stream
                .ofNullable(issue(admin, authority, status.topology().node(id),
                        rankInUse(status.topology(), id, status.reports().get(id)), request.keys(),
                        given != null ? given : HttpsNames.approved(status.topology(), id, request.inUse())))
                .forEach(keys::add));
        return keys;
    }

    /** Takes the keys in an order that was carried out, for {@link #await}. */
    void follow(List<? extends Change> ordered) {
        for (Change change : ordered) {
            if (change instanceof Change.IssueKey(IssuedKey key)) {
                int id = key.keyCertificate().node();
                names.addAll(HttpsNames.of(key));
                unissued.remove(id);
                goals.put(id, key.rank());
            }
        }
    }

    /** Until the client's routes show a revocation, whoever holds the revoked key could answer, and get a new one. */
    private List<Integer> withProvenFloors(Topology topology, List<Integer> nodes) throws InterruptedException {
        Deadline deadline = new Deadline(ROUTES_PATIENCE);
        while (true) {
            ClusterMap map = admin.client().provenMap();
            List<Integer> proven = nodes.stream()
                    .filter(id -> map != null && map.keyFloor(id) >= topology.node(id).keyFloor()).toList();
            if (proven.size() == nodes.size() || !deadline.pause()) {
                return proven;
            }
            admin.calls().refreshQuorum();
        }
    }

    /** A node that was revoked, moved or given another key since it was asked must be asked again. */
    private static boolean isUnchanged(IssuedKey key, Topology asked, Topology now) {
        NodeEntry before = asked.node(key.keyCertificate().node());
        NodeEntry after = now.node(before.id());
        return before.spec().equals(after.spec()) && before.newestRank() == after.newestRank()
                && (before.keyFloor() == after.keyFloor() || after.keyFloor() == after.newestRank());
    }

    /** Also waits for keys that an earlier run issued. */
    void include(NodeEntry node) {
        goals.put(node.id(), node.newestRank());
    }

    /** The nodes that were given a key. */
    Set<Integer> issued() {
        return goals.keySet();
    }

    /** Shows the names that were certified beside the nodes' hosts. */
    void noteNames(Terminal terminal) {
        noteNames(names, terminal);
    }

    static void noteNames(Collection<String> names, Terminal terminal) {
        if (!names.isEmpty()) {
            terminal.note("hawser: also certified for HTTPS: " + String.join(", ", names));
        }
    }

    private Retirement confirmRetirement(ClusterStatus status) throws InterruptedException {
        if (retirement == null) {
            // A view's topology can be a moment newer than its version.
            long index = Math.max(status.directory().version(), admin.directory().version());
            retirement = new Retirement(admin, status.topology(), index, Set.copyOf(goals.keySet()), gone);
        }
        retirement.confirm();
        return retirement;
    }

    private List<Integer> onOldKeys(Topology topology) {
        return goals.entrySet().stream().filter(goal -> topology.node(goal.getKey()).keyFloor() < goal.getValue())
                .map(Map.Entry::getKey).toList();
    }

    /** The directory alone shows this, so the nodes are left in peace while they change their connections. */
    private void awaitNewKeys(Deadline deadline, Terminal terminal) throws InterruptedException {
        List<Integer> nodes;
        do {
            nodes = onOldKeys(Waiting.outlast(deadline, admin::directory).topology());
            terminal.progress("new keys in use on " + (goals.size() - nodes.size()) + " of " + goals.size() + " nodes");
        } while (!nodes.isEmpty() && unissued.isEmpty() && deadline.pause());
    }

    /** Waits until the rotation is finished, or the time is up. */
    Remaining await(Deadline deadline, Terminal terminal) throws InterruptedException {
        awaitNewKeys(deadline, terminal);
        while (true) {
            ClusterStatus status = Waiting.outlast(deadline, admin::status);
            List<Integer> late = unissued.stream().filter(status.reports()::containsKey).toList();
            start(status, late);
            List<Integer> nodes = onOldKeys(status.topology());
            List<Integer> shards = status.shardsHonouringOldKeys(goals::containsKey);
            terminal.progress("new keys in use on " + (goals.size() - nodes.size()) + " of " + goals.size()
                    + " nodes; " + Names.count(shards.size(), "shard") + " yet to retire old ones");
            if (nodes.isEmpty() && late.isEmpty() && unissued.isEmpty()) {
                Waiting.outlast(deadline, () -> confirmRetirement(status));
            }
            if ((late.isEmpty() && nodes.isEmpty() && shards.isEmpty()) || !deadline.pause()) {
                return new Remaining(Stream.concat(nodes.stream(), unissued.stream()).sorted().toList(), shards,
                        retirement == null || retirement.complete() ? Set.of() : retirement.awaited());
            }
        }
    }
}
