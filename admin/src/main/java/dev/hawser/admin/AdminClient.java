package dev.hawser.admin;

import dev.hawser.api.ErrorCode;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.directory.accounts.Grant;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The calling side of {@code AdminOperations}. It works over any client whose credential allows the call. */
public final class AdminClient {
    public static final String STATUS = "status";
    public static final String DIRECTORY = "directory";
    public static final String VERSION = "directory-version";
    public static final String MARK = "directory-mark";
    public static final String POSITION = "directory-position";
    public static final String DIRECTORY_BASE = "directory-base";
    public static final String GENESIS = "genesis";
    public static final String ORDER = "order";
    public static final String OUTCOME = "outcome";
    public static final String VOUCH = "vouch";
    public static final String LOST_DISKS = "lost-disks";
    public static final String ANNOUNCE = "announce";
    public static final String TENANT_STATES = "tenant-states";
    /** The tenants that have one. {@link #TENANT_STATES} leaves it out, so that the release before can read that list. */
    public static final String KEY_DELIMITERS = "key-delimiters";
    /** Only the release before asks this. */
    public static final String REMOVALS = "removals";
    public static final String OLD_REMOVAL = "old-removal";
    public static final String ACCESS = "access";
    public static final String CREDENTIALS = "credentials";
    public static final String AUDIT = "audit";
    public static final String GRANTS = "grants";
    public static final String EXPOSURES = "exposures";
    public static final String READMIT = "readmit";
    public static final String CONSENT = "level-consent";
    public static final String ARCHIVE_FLUSH = "archive-flush";
    /** A flush that always cuts a volume. */
    public static final String ARCHIVE_CUT = "archive-cut";
    /** One that also takes the ids of removed events out of the heads. */
    public static final String ARCHIVE_SWEEP = "archive-sweep";
    public static final String ARCHIVED_RECOVERIES = "archived-recoveries";
    public static final String ARCHIVE_RECOVERIES = "archive-recoveries";
    public static final int RECOVERIES_PER_CALL = 512;
    public static final String PEER_HINTS = "peer-hints";
    public static final String NEXT_KEYS = "next-keys";
    public static final String KEY_IN_USE = "key-in-use";
    public static final String FALL_BACK = "directory-fall-back";
    public static final String BUNDLE_MEMORY = "bundle-memory";
    private static final long ELECTION_MILLIS = 500;
    private static final long TRAILING_MILLIS = 500;
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    /** A first call to each node takes a handshake, and they share one thread. */
    private static final Duration PATIENCE_PER_NODE = Duration.ofMillis(20);

    /** Calling so few takes no longer than a roll call, and needs no majority of the directory. */
    private static final int MOST_CALLED_SINGLY = 32;

    private final HawserClient client;
    private final int mostCalledSingly;
    /** What the last poll found, if a majority confirmed it. */
    volatile @Nullable DirectoryView confirmed;

    public AdminClient(HawserClient client) {
        this(client, MOST_CALLED_SINGLY);
    }

    public AdminClient(HawserClient client, int mostCalledSingly) {
        this.client = client;
        this.mostCalledSingly = mostCalledSingly;
    }

    /** Asks every node for its report. It fails only if no node gives the directory. */
    public CompletableFuture<ClusterStatus> status() {
        return directory().thenCompose(this::statusAt).thenCompose(this::lookAgain);
    }

    /** Reports are of different moments, so a shard whose leader changed between two of them seems to have none. */
    public CompletableFuture<ClusterStatus> lookAgain(ClusterStatus first) {
        return askAgain(first, first.nodesOfLeaderlessShards(), ELECTION_MILLIS, first::withSecondLook);
    }

    private CompletableFuture<ClusterStatus> askAgain(ClusterStatus status, Set<Integer> nodes, long afterMillis,
            Function<Map<Integer, NodeStatus>, ClusterStatus> amend) {
        if (nodes.isEmpty()) {
            return CompletableFuture.completedFuture(status);
        }
        return CompletableFuture
                .supplyAsync(() -> nodes, CompletableFuture.delayedExecutor(afterMillis, TimeUnit.MILLISECONDS))
                .thenCompose(this::reports).thenApply(later -> amend.apply(later.given()));
    }

    /** For polling: it waits for no election, and fetches the directory only if that has changed since {@code known}. */
    public CompletableFuture<ClusterStatus> statusAfter(DirectoryView known) {
        return new DirectoryPoll(this).take(known).thenCompose(poll -> statusAt(poll.view()));
    }

    /** Asks the nodes that this directory names. */
    public CompletableFuture<ClusterStatus> statusAt(DirectoryView view) {
        return reports(view.topology().members().stream().map(NodeEntry::id).toList())
                .thenApply(answers -> new ClusterStatus(view, answers.given(), answers.failed()))
                .thenCompose(first -> askTrailing(first, 0))
                .thenCompose(second -> askTrailing(second, TRAILING_MILLIS));
    }

    /** No member of a busy shard is ever level, so each is given a moment to reach what the others first reported. */
    private CompletableFuture<ClusterStatus> askTrailing(ClusterStatus status, long afterMillis) {
        return askAgain(status, status.trailingNodes(), afterMillis, status::withProgress);
    }

    public CompletableFuture<Answers<NodeStatus>> reports(Collection<Integer> nodes) {
        var ask = askEach(nodes, STATUS, new byte[0], this::patience);
        return Answers.of(nodes, node -> ask.apply(node).thenApplyAsync(bytes -> {
            NodeStatus report = WireReader.leading(bytes, NodeStatus::read);
            WireReader.require(report.node() == node, "it reports as another node");
            return report;
        }));
    }

    /** The directory version that each node has. */
    public CompletableFuture<Answers<Long>> versions(Collection<Integer> nodes) {
        return callEach(nodes, VERSION, bytes -> WireReader.leading(bytes, WireReader::number));
    }

    /** Each node's seal that it knows a level, for the {@code RaiseLevel} of one order. */
    public CompletableFuture<Answers<Seal>> consents(Collection<Integer> nodes, Id128 order, int level) {
        HawserClient brief = patientFor(nodes);
        byte[] body = order.write(new WireWriter()).number(level).toBytes();
        return Answers.of(nodes,
                node -> brief.callAsync(node, CONSENT, body).thenApply(bytes -> WireReader.leading(bytes, Seal::read)));
    }

    /** Runs an operation that takes no input on all the nodes at once. */
    public <T> CompletableFuture<Answers<T>> callEach(Collection<Integer> nodes, String operation,
            Function<byte[], T> decode) {
        return callEach(nodes, operation, new byte[0], decode);
    }

    public <T> CompletableFuture<Answers<T>> callEach(Collection<Integer> nodes, String operation, byte[] body,
            Function<byte[], T> decode) {
        var ask = askEach(nodes, operation, body, this::patience);
        return Answers.of(nodes, node -> ask.apply(node).thenApply(decode));
    }

    /** Many nodes are asked by a {@link RollCall}, and only those that it leaves out need a connection. */
    private IntFunction<CompletableFuture<byte[]>> askEach(Collection<Integer> nodes, String operation, byte[] body,
            IntFunction<Duration> patienceFor) {
        DirectoryView known = confirmed;
        CompletableFuture<Map<Integer, RollCall.Answer>> roll = known != null && nodes.size() > mostCalledSingly
                && RollCall.OPERATIONS.contains(operation)
                        ? new RollCaller(client, this).call(nodes, operation, body, known)
                        : CompletableFuture.completedFuture(Map.of());
        return node -> roll.thenCompose(answers -> {
            RollCall.Answer answer = answers.get(node);
            return answer != null
                    ? CompletableFuture.completedFuture(answer.result())
                    : client.withTimeout(patienceFor.apply(Math.max(1, nodes.size() - answers.size())))
                            .callAsync(node, operation, body);
        });
    }

    private Duration patience(int calls) {
        return PATIENCE.plus(PATIENCE_PER_NODE.multipliedBy(calls));
    }

    private HawserClient patientFor(Collection<Integer> nodes) {
        return client.withTimeout(patience(nodes.size()));
    }

    /** As of the latest routes that have been proved to the client. */
    public DirectoryQuorum quorum() {
        ClusterMap map = client.provenMap();
        return new DirectoryQuorum(map == null ? List.of() : map.seating(Shards.DIRECTORY).generations());
    }

    /** Tries briefly to get later routes, as the directory may have moved. */
    public void refreshQuorum() {
        client.withTimeout(PATIENCE).routesAsync().handle((_, _) -> true).join();
    }

    /** The directory that a majority of its members give, or failing that the best that can be had. */
    public CompletableFuture<DirectoryView> directory() {
        return new DirectoryPoll(this).take(null).thenApply(DirectoryPoll.Result::view);
    }

    /** At one node, or with 0 at any. */
    public CompletableFuture<DirectoryView> directoryAt(int node) {
        return (node == 0 ? client : client.withTimeout(PATIENCE)).callAsync(node, DIRECTORY, new byte[0])
                .thenApply(bytes -> WireReader.leading(bytes, DirectoryView::read));
    }

    /** At one node, or with 0 at any. */
    public CompletableFuture<DirectoryMark> mark(int node) {
        return client.withTimeout(PATIENCE).callAsync(node, MARK, new byte[0]).thenApply(AdminClient::readMark);
    }

    /**
     * Asks these nodes. Each fails unless its copy is on its disk, where a power loss cannot take it back, and holds {@code known} if
     * that is given.
     */
    public IntFunction<CompletableFuture<DirectoryMark>> storedMarks(Collection<Integer> nodes,
            Optional<LogPosition> known) {
        WireWriter body = new WireWriter().bool(known.isPresent());
        known.ifPresent(position -> position.write(body));
        var ask = askEach(nodes, MARK, body.toBytes(), _ -> PATIENCE);
        return node -> ask.apply(node).thenApply(AdminClient::readMark);
    }

    private static DirectoryMark readMark(byte[] bytes) {
        return WireReader.leading(bytes, DirectoryMark::read);
    }

    /** A member's position at an index of the directory's log. Empty from one that is below the second level. */
    public CompletableFuture<Optional<LogPosition>> position(int node, long index) {
        return callIfKnown(node, POSITION, new WireWriter().number(index).toBytes())
                .thenApply(answer -> answer.map(bytes -> WireReader.leading(bytes, LogPosition::read)));
    }

    /** Empty from a release that knows no fifth level. */
    CompletableFuture<Optional<byte[]>> present(int node) {
        return callIfKnown(node, Present.CALL, new byte[0]);
    }

    private CompletableFuture<Optional<byte[]>> callIfKnown(int node, String operation, byte[] body) {
        return client.withTimeout(PATIENCE).callAsync(node, operation, body).thenApply(Optional::of)
                .exceptionallyCompose(failure -> code(failure) == ErrorCode.BAD_REQUEST
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    /** The next piece of a node's base of the directory, counting from its end. The first is its digest. */
    CompletableFuture<byte[]> directoryBase(int node, long taken) {
        return client.withTimeout(PATIENCE).callAsync(node, DIRECTORY_BASE, new WireWriter().number(taken).toBytes());
    }

    public Genesis genesis() {
        return Genesis.decode(client.call(0, GENESIS, new byte[0]));
    }

    /** Submits a signed order to the directory's leader. It is safe to repeat. Only {@link #outcome} tells the result. */
    public void order(byte[] record) {
        client.call(0, ORDER, record);
    }

    /** A node's answer. The outcome is null until it has applied the order. */
    public record Readmission(boolean authorityIsRefused, @Nullable Outcome outcome) {}

    /** Offers a small order with no credential, as a locked-out operator must. */
    public CompletableFuture<Answers<Readmission>> readmit(Collection<Integer> nodes, byte[] record) {
        HawserClient keyless = patientFor(nodes).withKey("");
        return Answers.of(nodes,
                node -> keyless.callAsync(node, READMIT, record)
                        .handle((reply, failure) -> new Readmission(code(failure) == ErrorCode.FORBIDDEN,
                                reply == null || reply.length == 0 ? null : WireReader.leading(reply, Outcome::read))));
    }

    private static @Nullable ErrorCode code(@Nullable Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof HawserException refusal ? refusal.code() : null;
    }

    /** Submits an order at each of these nodes, of which only the leader will take it. True if one may have. */
    public CompletableFuture<Boolean> offer(Collection<Integer> nodes, byte[] record) {
        HawserClient brief = patientFor(nodes);
        return Answers.of(nodes, node -> brief.callAsync(node, ORDER, record)
                .handle((_, failure) -> failure == null || code(failure) == ErrorCode.OUTCOME_UNKNOWN))
                .thenApply(answers -> answers.given().containsValue(true));
    }

    /** What a node's directory shows of an order. It fails if the node has not applied the order after a short wait. */
    public CompletableFuture<Outcome> outcome(int node, Id128 order) {
        return client.withTimeout(PATIENCE).callAsync(node, OUTCOME, order.write(new WireWriter()).toBytes())
                .thenApply(bytes -> WireReader.leading(bytes, Outcome::read));
    }

    /** Asks a leader to archive what these shards had committed when it first heard the id. Gives those that it has. */
    public CompletableFuture<List<Integer>> flushArchive(int node, String kind, Id128 flush, List<Integer> shards) {
        return client.withTimeout(PATIENCE)
                .callAsync(node, kind, flush.write(new WireWriter()).list(shards, Shards::write).toBytes())
                .thenApply(bytes -> WireReader.leading(bytes, in -> in.list(shards.size(), Shards::read)));
    }

    /** Gives nodes further peer addresses to try, by id, in place of any that they were given before. */
    public CompletableFuture<Answers<byte[]>> hintPeers(Collection<Integer> nodes, Map<Integer, String> peers) {
        HawserClient brief = patientFor(nodes);
        byte[] body = new WireWriter().list(List.copyOf(peers.entrySet()),
                (peer, out) -> out.number(peer.getKey()).string(peer.getValue())).toBytes();
        return Answers.of(nodes, node -> brief.callAsync(node, PEER_HINTS, body));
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

    public CompletableFuture<Answers<byte[]>> declareLost(Collection<Integer> nodes,
            IntFunction<List<LostDisk>> statementsFor) {
        HawserClient brief = patientFor(nodes);
        return Answers.of(nodes, node -> brief.callAsync(node, LOST_DISKS,
                new WireWriter().list(statementsFor.apply(node), LostDisk::write).toBytes()));
    }

    /** Has each node give up what its bundle knows of the directory past this position, and perhaps its copy, and restart. */
    public CompletableFuture<Answers<byte[]>> fallBack(Collection<Integer> nodes, LogPosition position,
            boolean withCopy) {
        HawserClient brief = patientFor(nodes);
        WireWriter body = position.write(new WireWriter()).bool(withCopy);
        return Answers.of(nodes, node -> brief.callAsync(node, FALL_BACK, body.toBytes()));
    }

    public CompletableFuture<Answers<BundleMemory>> memories(Collection<Integer> nodes) {
        return callEach(nodes, BUNDLE_MEMORY, bytes -> WireReader.leading(bytes, BundleMemory::read));
    }

    /** By name. */
    public List<TenantInfo> tenants(int node) {
        Map<String, TenantInfo> byName = new TreeMap<>();
        list(node, TENANT_STATES, TenantInfo::read).forEach(tenant -> byName.put(tenant.name(), tenant));
        try {
            list(node, KEY_DELIMITERS, TenantInfo::read).forEach(tenant -> byName.put(tenant.name(), tenant));
        } catch (HawserException refused) {
            // A node of the release before has no such operation, and its cluster no such tenant.
            if (refused.code() != ErrorCode.BAD_REQUEST) {
                throw refused;
            }
        }
        return List.copyOf(byName.values());
    }

    /** By name, and without the halves of their hashes that are not their names. */
    public List<Credential> credentials(int node) {
        return list(node, CREDENTIALS, Credential::read).stream()
                .sorted(Comparator.comparing(Credential::id, Long::compareUnsigned)).toList();
    }

    /** Oldest first. */
    public List<Outcome> audit(int node) {
        return list(node, AUDIT, Outcome::read);
    }

    /** Oldest first. */
    public List<Grant> grants(int node) {
        return list(node, GRANTS, Grant::read);
    }

    /** Those of the orders after one index and up to another, oldest first. */
    public List<Exposure> exposures(int node, long after, long through) {
        List<Exposure> found = new ArrayList<>();
        for (long reached = after; reached < through;) {
            Exposure.Page page = WireReader.whole(
                    client.call(node, EXPOSURES, new WireWriter().number(reached).toBytes()), Exposure.Page::read);
            page.exposures().stream().filter(each -> each.index() <= through).forEach(found::add);
            // A member that lies cannot keep this going.
            reached = Math.max(reached + 1, page.through());
        }
        return found;
    }

    /** The index of the newest removal that the node has known of for a minute, or 0. */
    CompletableFuture<Long> oldRemoval(int node) {
        return client.withTimeout(PATIENCE).callAsync(node, OLD_REMOVAL, new byte[0])
                .thenApply(bytes -> WireReader.leading(bytes, WireReader::number));
    }

    /** Whether the client's own credential is a provisioner's, on one node's word. */
    public boolean isProvisioner() {
        return client.call(0, ACCESS, new byte[0])[0] == Access.PROVISIONER.ordinal();
    }

    private <T> List<T> list(int node, String operation, Function<WireReader, T> readItem) {
        return Listings.fetch(request -> client.call(node, operation, request), readItem);
    }
}
