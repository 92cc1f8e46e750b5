package dev.hawser.engine.directory;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Endorsements;
import dev.hawser.directory.Notices;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.records.Reports;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.engine.liveness.Heartbeat;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.engine.requests.Appends;
import dev.hawser.engine.requests.Pages;
import dev.hawser.peer.message.Delta;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The way into the directory. On its leader, it appends orders and reports, and publishes what commits as deltas.
 * On any other node, it passes reports towards that leader, so the leader needs no link to every node.
 */
public final class DirectoryWriter {
    private static final int MAX_WAITING_REPORTS = 256;
    private static final int MAX_REPORT_BYTES = 4096;
    private static final int REPORTS_PER_PEER_PER_SECOND = 1024;
    /** Keeps a sealed batch below the weight at which followers refuse it. */
    private static final int MAX_BATCH_BYTES = 3 << 20;
    /** Entries are published in turn. A certificate that waited behind more would be of a head that nodes have forgotten. */
    private static final int MAX_ORDERS_UNDER_WAY = 16;

    private record Waiting(List<byte[]> records, Consumer<Reply> reply, long since) {}

    private record Submitted(long index, Consumer<Reply> reply, long at) {}

    private final Loop loop;
    private final Flusher flusher;
    private final ShardSet shards;
    private final DirectorySync sync;
    private final ReportRoutes routes;
    private final Endorsements endorsements;
    private final KeyReports keyReports;
    private final LogRefill refill;
    private final List<byte[]> reports = new ArrayList<>();
    private final List<Submitted> unapplied = new ArrayList<>();
    private final Map<Integer, Integer> reportsThisSecond = new HashMap<>();
    /** A report stays new until its delta is applied, so without this every copy would lengthen the log. */
    private final Set<List<Integer>> takenThisSecond = new HashSet<>();
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private final UncommittedOrders uncommitted = new UncommittedOrders();
    private int ordersUnderWay;
    private List<byte[]> firstOrders = List.of();
    private boolean publishing;
    private boolean onlyMovesWait = true;
    private long reportsAppendedAt;
    private int awaitedGeneration;
    private long awaitedSince;
    /** When this node last published a delta, or had none to publish. */
    private long publishedAt;

    public DirectoryWriter(Loop loop, Flusher flusher, ShardSet shards, DirectorySync sync) {
        this.loop = loop;
        this.flusher = flusher;
        this.shards = shards;
        this.sync = sync;
        routes = new ReportRoutes(loop, shards);
        endorsements = new Endorsements(loop.directory);
        keyReports = new KeyReports(loop);
        refill = new LogRefill(loop, flusher, shards, sync);
        publishedAt = loop.now();
        reportsAppendedAt = loop.now() - settlingNanos();
    }

    public void report(byte[] record) {
        relay(new Message.Report(Heartbeat.UNREACHABLE_HOPS, false, record));
        if (routes.alsoByMap()) {
            relay(new Message.Report(Heartbeat.UNREACHABLE_HOPS, true, record));
        }
    }

    /** Checking a report costs the leader's loop up to a few signatures, so each peer gets a ration. */
    public void onReport(int from, Message.Report report) {
        if (reportsThisSecond.merge(from, 1, Integer::sum) <= REPORTS_PER_PEER_PER_SECOND) {
            relay(report);
        }
    }

    /** Keeps the orders that the cluster was founded with, to append if this node leads before the directory has them. */
    public void holdFirstOrders(List<byte[]> orders) {
        firstOrders = orders;
    }

    private void appendFirstOrders() {
        List<byte[]> orders = firstOrders;
        HostedShard shard = shards.get(Shards.DIRECTORY);
        if (orders.isEmpty() || shard == null || !shard.replica.takesProposals()) {
            return;
        }
        firstOrders = List.of();
        // They share an entry, so the directory has all or none.
        if (loop.directory.wantsReport(orders.getFirst())) {
            propose(orders, reply -> firstOrders = reply instanceof Reply.Appended ? List.of() : orders);
        }
    }

    public void eachSecond() {
        reportsThisSecond.clear();
        takenThisSecond.clear();
    }

    /** Reports may be lost on the way: each sender repeats its own until the directory shows it. */
    private void relay(Message.Report report) {
        if (report.record().length > MAX_REPORT_BYTES) {
            return;
        }
        HostedShard shard = shards.get(Shards.DIRECTORY);
        if (shard != null && shard.replica.leads()) {
            take(report.record());
        } else if (report.hopsLeft() > 0) {
            boolean firstStep = report.hopsLeft() >= Heartbeat.UNREACHABLE_HOPS;
            int next = report.byMap() ? routes.nextByMap(firstStep) : routes.nextByHeartbeats();
            if (next != 0) {
                flusher.send(next, new Message.Report(Math.min(report.hopsLeft(), Heartbeat.UNREACHABLE_HOPS) - 1,
                        report.byMap(), report.record()));
            }
        }
    }

    private void take(byte[] report) {
        byte[] certificate = endorsements.add(report);
        if (certificate != null && isNew(certificate)) {
            // Clients wait for it before they use a new tenant or node, so it does not wait for company.
            propose(List.of(certificate), _ -> {});
        } else if (isNew(report)) {
            int rekeyed = Reports.nodeWithNewKey(report);
            if (rekeyed != 0) {
                keyReports.add(rekeyed, report);
            } else {
                reports.add(report);
                onlyMovesWait &= Reports.isSettled(report);
            }
        }
        if (reports.size() == MAX_WAITING_REPORTS) {
            appendReports();
        }
    }

    private boolean isNew(byte[] record) {
        List<Integer> subject = Reports.subjectOf(record);
        return !takenThisSecond.contains(subject) && loop.directory.wantsReport(record) && takenThisSecond.add(subject);
    }

    private void appendReports() {
        propose(List.copyOf(reports), _ -> {});
        reports.clear();
        onlyMovesWait = true;
        reportsAppendedAt = loop.now();
    }

    /** For orders. Replies once they are committed and applied here, with their directory index as the version. */
    public void append(List<byte[]> records, Consumer<Reply> reply) {
        waiting.add(new Waiting(records, reply, loop.now()));
        admitOrders();
    }

    private void admitOrders() {
        while (!waiting.isEmpty() && loop.now() - waiting.element().since > shards.host.timing().patience()) {
            waiting.remove().reply.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE, "too many orders wait their turn"));
        }
        while (!waiting.isEmpty() && ordersUnderWay < MAX_ORDERS_UNDER_WAY) {
            Waiting order = waiting.remove();
            ordersUnderWay++;
            proposeOnce(order.records, answer -> {
                ordersUnderWay--;
                loop.later(this::admitOrders);
                order.reply.accept(answer);
            });
        }
    }

    private void proposeOnce(List<byte[]> records, Consumer<Reply> reply) {
        HostedShard shard = shards.get(Shards.DIRECTORY);
        Id128 order = records.stream().flatMap(record -> Stream.ofNullable(DirectoryRecord.decode(record)))
                .flatMap(PastEntries::order).filter(Notices::isNeededFor).map(SignedCommand::id).findFirst()
                .orElse(null);
        if (order == null || shard == null) {
            propose(records, reply);
        } else if (uncommitted.begin(order, shard.replica, shard.committed())) {
            propose(records, answer -> {
                uncommitted.answered(order, shard.replica, answer);
                reply.accept(answer);
            });
        } else {
            reply.accept(UncommittedOrders.UNDER_WAY);
        }
    }

    private void propose(List<byte[]> records, Consumer<Reply> reply) {
        HostedShard shard = shards.get(Shards.DIRECTORY);
        if (shard == null) {
            reply.accept(shards.misrouted(Shards.DIRECTORY));
            return;
        }
        if (records.stream().mapToLong(record -> record.length).sum() > MAX_BATCH_BYTES) {
            reply.accept(Reply.Failure.of(ErrorCode.TOO_LARGE, "an order takes at most " + MAX_BATCH_BYTES + " bytes"));
            return;
        }
        RandomGenerator random = loop.platform.random();
        List<Event> events = records.stream()
                .map(record -> Event.binary(Long.toHexString(random.nextLong()), "", record)).toList();
        UnsequencedAppend unsequenced = new UnsequencedAppend(Id128.ZERO, "", "directory", Id128.random(random),
                events);
        Appends.of(shard).appendOwn(unsequenced, answer -> {
            if (answer instanceof Reply.Appended appended) {
                long index = loop.store.findVersion(Shards.DIRECTORY, unsequenced.streamKey(), appended.version());
                unapplied.add(new Submitted(index, reply, loop.now()));
            } else {
                reply.accept(answer);
            }
        });
    }

    /** See {@link LogRefill#beforeRecovery}. It may replace the replica. */
    public void refill(HostedShard shard) {
        refill.beforeRecovery(shard);
    }

    public void publish() {
        HostedShard shard = shards.get(Shards.DIRECTORY);
        long after = loop.directory.version();
        if (shard == null || refill.review(shard) || !shard.replica.leads() || shard.committed() <= after) {
            publishedAt = loop.now();
            return;
        } else if (publishing || awaitsHandover(shard)) {
            return;
        }
        publishing = true;
        long through = shard.committed();
        loop.offload(() -> nextDelta(after, through), entries -> {
            if (entries.isEmpty() || shard.isDropped()) {
                publishing = false;
                return;
            }
            shard.replica.checkpoint(entries.getLast().position(), checkpoint -> loop.later(() -> {
                publishing = false;
                if (checkpoint != null && sync.accept(List.of(new Delta(entries, checkpoint))) == null) {
                    publishedAt = loop.now();
                    publish();
                }
            }));
        });
    }

    /** At the directory's leader, whether what its log commits can come into force. */
    public boolean isPublishing(Replica leader) {
        return leader.log().holds(loop.directory.position())
                && loop.now() - publishedAt < 2 * loop.timeouts.stragglers();
    }

    /**
     * A delta that the new members seal across their own handover proves it to no client. So a leader that lacks the old
     * members' delta gives the sync time to fetch it. If nobody has it any more, orders must still go on.
     */
    private boolean awaitsHandover(HostedShard shard) {
        int generation = shard.replica.log().committedConfiguration().generation();
        if (generation <= loop.directory.topology().placement(Shards.DIRECTORY).settled()
                || loop.directory.handoversTo(generation) != null) {
            return false;
        }
        if (generation != awaitedGeneration) {
            awaitedGeneration = generation;
            awaitedSince = loop.now();
        }
        return loop.now() - awaitedSince < loop.timeouts.stragglers();
    }

    /**
     * A delta ends at its first batch of records. So every node checks it against the same keys and members, even if
     * two leaders cut the log differently.
     */
    private List<Entry> nextDelta(long after, long through) {
        List<Entry> entries = new ArrayList<>();
        try {
            for (long index = after + 1; index <= Math.min(through, after + Delta.MAX_ENTRIES / 16); index++) {
                entries.add(Pages.entry(shards.histories.local, Shards.DIRECTORY, index));
                if (entries.getLast().body() instanceof EventBatch) {
                    break;
                }
            }
        } catch (DamagedException damage) {
            shards.repairs.found(damage);
        }
        return entries;
    }

    public void answerApplied() {
        unapplied.removeIf(submitted -> {
            boolean applied = submitted.index <= loop.directory.version();
            boolean late = loop.now() - submitted.at > shards.host.timing().patience();
            if (applied || late) {
                submitted.reply.accept(applied
                        ? new Reply.Appended(submitted.index, "", 1)
                        : Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "the order is committed, and not yet in force"));
            }
            return applied || late;
        });
    }

    /**
     * Between two records of finished moves. Each makes new routes, which every node and client must check, so while more
     * moves are to come most of a client's rounds are spared that.
     */
    private long settlingNanos() {
        boolean moreToCome = !reports.isEmpty() && IntStream.range(0, loop.directory.shardCount())
                .filter(shard -> loop.directory.topology().placement(shard).moving()).count() > reports.size();
        return moreToCome ? 2 * loop.timeouts.stragglers() : 2 * loop.timeouts.failure();
    }

    /** Every node pays for every delta, so reports that come in a crowd share one. */
    public void tick() {
        appendFirstOrders();
        admitOrders();
        List<byte[]> newKeys = keyReports.takeDue(Limits.APPEND_EVENTS);
        if (!newKeys.isEmpty()) {
            propose(newKeys, _ -> {});
        }
        long gather = onlyMovesWait ? settlingNanos() : loop.timeouts.retry();
        if (!reports.isEmpty() && loop.now() - reportsAppendedAt >= gather) {
            appendReports();
        }
        publish();
        answerApplied();
    }
}
