package dev.hawser.node.operations;

import static dev.hawser.directory.records.Access.MONITOR;
import static dev.hawser.directory.records.Access.PROVISIONER;

import com.sun.management.OperatingSystemMXBean;
import dev.hawser.admin.AdminClient;
import dev.hawser.admin.DirectoryMark;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.Exposure;
import dev.hawser.admin.Listings;
import dev.hawser.admin.NodeFitness;
import dev.hawser.admin.NodeHistories;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.NodeVersion;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.admin.RuleCalls;
import dev.hawser.admin.TenantInfo;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.ShardRange;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.DirectoryBase;
import dev.hawser.directory.Notices;
import dev.hawser.directory.accounts.Grant;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.engine.Engine;
import dev.hawser.engine.NodeReport;
import dev.hawser.engine.archive.ArchiveReport;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.engine.loop.Counters;
import dev.hawser.node.runtime.NodeContext;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.storage.Store;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A node's side of {@link AdminClient}. A credential lets a caller look; only a signed order changes. */
public final class AdminOperations {
    private static final int READMIT_BYTES = 1024;
    /** About what a node keeps for a tenant or a credential, and for an order. */
    private static final long ACCOUNT_HEAP_BYTES = 200;
    private static final long ORDER_HEAP_BYTES = 180;
    /** A page of the directory's entries, which can end with the largest. */
    private static final int EXPOSURES_BYTES = 4 << 20;
    private static final long LONGEST_PAUSE_MILLIS = 512;
    private static final String CLIENT_PORT_UNREACHABLE = "most of its peers get no answer from this node's client"
            + " port, so it leads only where no other member can; check `listen-client`, and any firewall between nodes";
    private static final long PROCESS = new SecureRandom().nextLong();

    private final Semaphore readmitting = new Semaphore(1);
    private final NodeContext node;
    private final Engine engine;
    private final Directory directory;

    private AdminOperations(NodeContext node) {
        this.node = node;
        engine = node.engine();
        directory = engine.directory();
    }

    public static void register(NodeContext node, Operations operations) throws IOException {
        AdminOperations admin = new AdminOperations(node);
        RollCalls.register(node, operations);
        new WipeOperations(node.engine(), node.config().data()).register(operations);
        RecoveryArchiveOperations.register(node.engine(), operations);
        ArchiveMoveOperations.register(node.engine(), operations);
        RecoveryOperations.register(node.engine(), node.config().data(), node.config().bundle().folder(), operations);
        operations.registerForAdmins(AdminClient.STATUS,
                (credential, _) -> new Reply.Result(admin.status(credential.admin()).encode()), MONITOR);
        operations.registerForAdmins(AdminClient.DIRECTORY, (_, _) -> result(admin.view()::write), MONITOR,
                PROVISIONER);
        operations.registerForAdmins(AdminClient.VERSION,
                (_, _) -> result(out -> out.number(admin.directory.version())), MONITOR);
        operations.registerForAdmins(AdminClient.MARK,
                (_, call) -> admin.mark(call.body()), MONITOR, PROVISIONER);
        operations.registerForAdmins(AdminClient.POSITION,
                (_, call) -> admin.position(WireReader.whole(call.body(), WireReader::number)), PROVISIONER);
        operations.registerForAdmins(AdminClient.OUTCOME,
                (caller, call) -> admin.outcome(caller, WireReader.whole(call.body(), Id128::read)), PROVISIONER);
        operations.registerForAdmins(AdminClient.GENESIS,
                (_, _) -> new Reply.Result(admin.directory.genesis().encode()));
        operations.registerForAdmins(AdminClient.DIRECTORY_BASE, operations
                .onceCurrent((_, call) -> admin.directoryBase(WireReader.whole(call.body(), WireReader::number))));
        operations.registerForAdmins(AdminClient.ORDER, (_, call) -> admin.order(call.body()), PROVISIONER);
        operations.registerBlocking(AdminClient.ACCESS,
                (caller, _) -> result(out -> out.u8(caller.access().ordinal())));
        operations.registerKeyless(AdminClient.READMIT, (_, call) -> admin.readmit(call.body()));
        operations.registerForAdmins(AdminClient.CONSENT,
                (_, call) -> WireReader.whole(call.body(), in -> admin.consent(Id128.read(in), in.smallNumber())));
        operations.registerForAdmins(AdminClient.ARCHIVE_FLUSH,
                (_, call) -> admin.flushArchive(Archiver.Depth.EVENTS, call.body()));
        operations.registerForAdmins(AdminClient.ARCHIVE_CUT,
                (_, call) -> admin.flushArchive(Archiver.Depth.VOLUME, call.body()));
        operations.registerForAdmins(AdminClient.ARCHIVE_SWEEP,
                (_, call) -> admin.flushArchive(Archiver.Depth.SWEEP, call.body()));
        operations.registerForAdmins(AdminClient.VOUCH, (_, call) -> admin.vouch(call.body()));
        operations.registerForAuthority(AdminClient.LOST_DISKS, (_, call) -> admin.declareLost(call.body()));
        operations.registerForAdmins(AdminClient.ANNOUNCE, (_, call) -> admin.announce(call.body()));
        operations.registerForAdmins(AdminClient.TENANT_STATES,
                operations.onceCurrent(listing(admin::tenants, (each, out) -> info(each, "").write(out))), PROVISIONER);
        operations.registerForAdmins(AdminClient.KEY_DELIMITERS, operations.onceCurrent(listing(
                caller -> admin.tenants(caller).stream().filter(each -> !each.shards().keyDelimiter().isEmpty())
                        .toList(),
                (each, out) -> info(each, each.shards().keyDelimiter()).write(out))), PROVISIONER);
        operations.registerForAdmins(RuleCalls.ALL, operations.onceCurrent(listing(admin::rules, TenantRules::write)),
                PROVISIONER);
        RuleOperations.register(operations, admin.engine);
        operations.registerForAdmins(AdminClient.REMOVALS,
                operations.onceCurrent(listing(_ -> admin.removals(), Outcome::write)), PROVISIONER);
        operations.registerForAdmins(AdminClient.CREDENTIALS, operations.onceCurrent(listing(
                admin::credentials,
                (each, out) -> each.withoutCheck().write(out))),
                PROVISIONER);
        operations.registerForAdmins(AdminClient.GRANTS,
                operations.onceCurrent(listing(_ -> admin.directory.grants(), Grant::write)));
        operations.registerForAdmins(AdminClient.EXPOSURES, operations.onceCurrent((_, call) -> Operations
                .inTurn(EXPOSURES_BYTES, () -> admin.exposures(WireReader.whole(call.body(), WireReader::number)))));
        operations.registerForAdmins(AdminClient.AUDIT,
                operations.onceCurrent(listing(admin::audit, Outcome::write)), PROVISIONER);
    }

    private List<Tenant> tenants(Credential caller) {
        return visible(caller, directory.tenants(), Tenant::provisioned);
    }

    private List<Credential> credentials(Credential caller) {
        return visible(caller, directory.credentials(), directory::isProvisioned);
    }

    private List<Outcome> audit(Credential caller) {
        return visible(caller, directory.audit(), outcome -> isOwn(caller, outcome.order()));
    }

    private static boolean isOwn(Credential provisioner, Id128 order) {
        return order.high() == provisioner.id();
    }

    private static <T> List<T> visible(Credential caller, List<T> all, Predicate<T> toProvisioner) {
        return caller.admin() ? all : all.stream().filter(toProvisioner).toList();
    }

    private List<Outcome> removals() {
        Set<Long> indexes = directory.topology().nodes().stream().filter(NodeEntry::removed).map(NodeEntry::since)
                .collect(Collectors.toSet());
        return directory.audit().stream().filter(outcome -> indexes.contains(outcome.index())).toList();
    }

    private Reply exposures(long after) {
        List<Entry> entries = engine.directoryEntriesAfter(after);
        return entries.isEmpty()
                ? Reply.Failure.of(ErrorCode.BEHIND, "this node does not hold that entry of the directory")
                : result(Exposure.Page.of(entries, directory)::write);
    }

    /** A provisioner learns only which of its tenants have been deleted. */
    private List<TenantRules> rules(Credential caller) {
        return directory.rules().all().stream().filter(rules -> caller.admin()
                || (rules.isDeleted() && Objects.requireNonNull(directory.tenant(rules.tenant())).provisioned()))
                .toList();
    }

    private static TenantInfo info(Tenant tenant, String keyDelimiter) {
        ShardRange shards = tenant.shards();
        return new TenantInfo(tenant.name(),
                new ShardRange(shards.first(), shards.width(), shards.shardCount(), keyDelimiter),
                tenant.bytesPerSecond(), tenant.frozen());
    }

    private NodeStatus status(boolean isAdmin) throws InterruptedException, ExecutionException {
        NodeReport report = engine.report().get();
        long cpuNanos = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
        Map<String, Long> byReason = new TreeMap<>(node.refusals().byCode());
        Map<Integer, Map<String, Long>> bySender = new TreeMap<>();
        for (NodeReport.Rejected rejected : report.rejected()) {
            byReason.merge(rejected.reason().code(), rejected.count(), Long::sum);
            bySender.computeIfAbsent(rejected.sender(), _ -> new TreeMap<>()).put(rejected.reason().code(),
                    rejected.count());
        }
        List<String> alarms = Stream
                .of(List.of(report.diskTrouble(), report.clientPortUnreachable() ? CLIENT_PORT_UNREACHABLE : "",
                        node.trustTrouble()),
                        report.alarms(), node.alarms().recent())
                .flatMap(List::stream).filter(text -> !text.isEmpty()).distinct().toList();
        ArchiveReport archive = engine.archiveReport().get();
        return new NodeStatus(report.node(), report.boot(), node.keys().rank(), report.directoryVersion(), PROCESS,
                cpuNanos, report.electionsWon(), engine.store().health() == Store.Health.FULL, report.unreachable(),
                byReason, bySender, alarms,
                report.replicas().stream().map(AdminOperations::replicaStatus).toList(),
                new NodeVersion(directory.build().version(), directory.build().newestLevel(), directory.level()),
                report.damaged(), new NodeFitness(report.health().grade().code(), report.health().reason(),
                        Math.clamp(Math.round(100 * report.room()), 0, 100),
                        engine.counters().get(Counters.Kind.HAND_OVERS_TAKEN)),
                report.copiedPerSecond(), node.archive().describe(archive), report.backfilling(),
                report.formerReplicas().stream().map(AdminOperations::replicaStatus).toList(), node.traffic().recent(),
                histories(report), node.lag().worst(isAdmin && engine.mayShowTenants()), archive.kept(),
                report.replicas().stream().filter(NodeReport.ReplicaReport::awaitsArchive)
                        .map(NodeReport.ReplicaReport::shard).toList(),
                report.cutOffFromDirectory(), report.scanningDeltas());
    }

    private static NodeHistories histories(NodeReport report) {
        return new NodeHistories(
                report.replicas().stream().filter(replica -> !replica.history().equals(Id128.ZERO))
                        .collect(Collectors.toMap(NodeReport.ReplicaReport::shard, NodeReport.ReplicaReport::history)),
                report.replicas().stream().filter(NodeReport.ReplicaReport::outdated)
                        .map(NodeReport.ReplicaReport::shard)
                        .collect(Collectors.toSet()),
                report.lossAccepted());
    }

    private Reply consent(Id128 order, int level) {
        return level > directory.build().newestLevel()
                ? Reply.Failure.of(ErrorCode.BAD_REQUEST, "it knows levels up to " + directory.build().newestLevel())
                : result(engine.signer().seal(Change.RaiseLevel.digest(directory.cluster(), order, level))::write);
    }

    /** A body asks for {@link AdminClient#storedMarks}. */
    private Reply mark(byte[] body) {
        DirectoryView view = view();
        int self = node.config().node();
        Optional<LogPosition> known = body.length == 0
                ? Optional.empty()
                : WireReader.whole(body, in -> in.bool() ? Optional.of(LogPosition.read(in)) : Optional.empty());
        if (known.isPresent() && !known.get().equals(directory.position(known.get().index()))) {
            return Reply.Failure.of(ErrorCode.BEHIND, "this node's copy of the directory does not hold that entry");
        }
        return body.length > 0 && !engine.failureDetector().hasSyncedDirectory(self, view.version())
                ? Reply.Failure.of(ErrorCode.BEHIND, "this node has yet to store its copy of the directory")
                : result(DirectoryMark.of(self, view, !directory.hasReachedPin())::write);
    }

    /** Below the second level it refuses as a release without this operation does. */
    private Reply position(long index) {
        if (directory.version() >= index && directory.level() < Build.SECOND_LEVEL) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "the cluster is at the first level");
        }
        LogPosition position = directory.position(index);
        return position == null
                ? Reply.Failure.of(ErrorCode.BEHIND, "this node does not hold that entry of the directory")
                : result(position::write);
    }

    /** A piece of the base, or nothing if there is none. Pieces count from its end, so the first is its digest. */
    private Reply directoryBase(long taken) throws IOException {
        try (FileChannel file = FileChannel.open(node.config().bundle().directoryBase())) {
            long end = Math.max(0, file.size() - taken);
            int length = (int) Math.min(end, taken == 0 ? DirectoryBase.DIGEST_BYTES : Limits.PAGE_BYTES);
            return new Reply.Result(Channels.newInputStream(file.position(end - length)).readNBytes(length));
        } catch (NoSuchFileException none) {
            return new Reply.Result(new byte[0]);
        }
    }

    private DirectoryView view() {
        return new DirectoryView(directory.version(), directory.tenantCount(), directory.topology(),
                directory.leaderZones());
    }

    private Reply order(byte[] record) throws InterruptedException, ExecutionException {
        SignedCommand command;
        try {
            command = directory.openOrder(record, System.currentTimeMillis());
            if (DirectoryRecord.decode(record) instanceof DirectoryRecord.NamedOrder named
                    && named.byAuthority() == null
                    && directory.outcome(command.id()) == null) {
                requireRoom(command);
            }
        } catch (CommandRefusedException refusal) {
            // Only the leader refuses: any other node may not have heard of a new authority yet.
            boolean leads = engine.report().get().replicas().stream()
                    .anyMatch(replica -> replica.shard() == Shards.DIRECTORY && replica.writable());
            return Reply.Failure.of(leads ? ErrorCode.FORBIDDEN : ErrorCode.BEHIND,
                    String.valueOf(refusal.getMessage()));
        }
        for (int steps = Notices.isNeededFor(command) ? 2 : 1; steps > 0; steps--) {
            if (directory.outcome(command.id()) == null && engine.submit(record).get() instanceof Reply.Failure failure
                    && directory.outcome(command.id()) == null) {
                return failure;
            }
        }
        return directory.outcome(command.id()) == null
                ? Reply.Failure.of(ErrorCode.FORBIDDEN,
                        "the order's signer lost its right before the order was committed")
                : new Reply.Result(new byte[0]);
    }

    /** Every node keeps the directory in its heap, and would fail at each start. The leader's heap stands for them all. */
    private void requireRoom(SignedCommand ofProvisioner) {
        long accounts = (long) directory.tenantCount() + directory.credentials().size()
                + ofProvisioner.changes().size();
        long bytes = ACCOUNT_HEAP_BYTES * accounts + ORDER_HEAP_BYTES * directory.audit().size();
        CommandRefusedException.require(bytes <= Runtime.getRuntime().maxMemory() / 2,
                () -> "the directory would fill half of a node's heap, so it takes no more from provisioners;"
                        + " an operator can give the nodes more memory");
    }

    /** Any holder of a client certificate can call this, so it is kept to small orders, one at a time. */
    private Reply readmit(byte[] record) throws InterruptedException, ExecutionException {
        WireReader.require(record.length <= READMIT_BYTES, "an order this large needs an admin credential");
        if (!readmitting.tryAcquire()) {
            return Reply.Failure.of(ErrorCode.OVERLOADED, "another order without a credential is being checked");
        }
        try {
            SignedCommand command = directory.openOrder(record, System.currentTimeMillis());
            Reply reply = order(record);
            // An order that was refused has issued no key with which to ask.
            Outcome outcome = directory.outcome(command.id());
            return outcome == null ? reply : result(outcome::write);
        } catch (CommandRefusedException refusal) {
            // Every node says what its copy shows, since the caller takes only a majority's word.
            return Reply.Failure.of(ErrorCode.FORBIDDEN, String.valueOf(refusal.getMessage()));
        } finally {
            readmitting.release();
        }
    }

    /** An order that the leader has applied reaches the other nodes a moment later. */
    private Reply outcome(Credential caller, Id128 order) throws InterruptedException {
        if (!caller.admin() && !isOwn(caller, order)) {
            return Reply.Failure.of(ErrorCode.FORBIDDEN, "that is not this provisioner's order");
        }
        for (long pause = 1; directory.outcome(order) == null && pause <= LONGEST_PAUSE_MILLIS; pause *= 2) {
            Thread.sleep(pause);
        }
        Outcome outcome = directory.outcome(order);
        return outcome == null
                ? Reply.Failure.of(ErrorCode.BEHIND, "this node has not applied that order")
                : result(outcome::write);
    }

    private Reply flushArchive(Archiver.Depth depth, byte[] body) {
        List<Integer> done = WireReader.whole(body,
                in -> node.archive().flush(Id128.read(in), depth, in.list(directory.shardCount() + 1, Shards::read)));
        return result(out -> out.list(done, Shards::write));
    }

    private Reply announce(byte[] body) {
        node.alarms().log(WireReader.whole(body, in -> "operator " + in.string() + " asks to " + in.string()));
        return new Reply.Result(new byte[0]);
    }

    private Reply declareLost(byte[] body) throws InterruptedException, ExecutionException {
        int nodes = engine.directory().topology().nodes().size();
        return engine.declareLost(WireReader.leading(body, in -> in.list(nodes, LostDisk::read))).get();
    }

    private Reply vouch(byte[] body) throws InterruptedException, ExecutionException {
        return engine.vouch(WireReader.leading(body, Vouch::read)).get();
    }

    private static <T> Operations.Handler listing(Function<Credential, List<T>> items,
            BiConsumer<T, WireWriter> write) {
        return (caller, call) -> Operations.inTurn(4L * Listings.PAGE_BYTES,
                () -> new Reply.Result(Listings.page(call.body(), items.apply(caller), write)));
    }

    private static Reply result(Consumer<WireWriter> write) {
        WireWriter out = new WireWriter();
        write.accept(out);
        return new Reply.Result(out.toBytes());
    }

    private static ReplicaStatus replicaStatus(NodeReport.ReplicaReport report) {
        return new ReplicaStatus(report.shard(), report.leader(), report.term(), report.recoveryStatus(),
                report.writable(),
                report.configuration(), report.committed().index(), report.last());
    }
}
