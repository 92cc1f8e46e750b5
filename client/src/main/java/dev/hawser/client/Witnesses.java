package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.trust.Rounds;
import dev.hawser.client.trust.Rounds.Question;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Identity;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.LongObjectHashMap;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the questions of {@link Rounds} over one I/O thread's connections, and gives it the answers. */
final class Witnesses {
    private static final long WHEN_STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long WHEN_STALE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_INQUIRIES = 8;
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A lease that needs nothing more for a while, so that most calls take no lock. */
    private record Grant(SharedRounds.View view, int revision, long rank, long until) {}

    /**
     * When a replica set was last looked into. Another look would find the same until a witness answers or some time passes.
     * Looking again for each of thousands of waiting calls would leave no time to read those answers while they are good.
     */
    private record Look(SharedRounds.View view, int revision, long inputs, long until) {}

    private final IoThread ioThread;
    private final Shared shared;
    private final SharedRounds rounds;
    private final RoutingTable routingTable;
    /** Among thousands of shards a thread seldom meets one twice in a round, but it meets each replica set often. */
    private final LongObjectHashMap<Grant> forAlike = new LongObjectHashMap<>();
    private final LongObjectHashMap<Grant> forOne = new LongObjectHashMap<>();
    private final IntObjectHashMap<Look> renewed = new IntObjectHashMap<>();
    private final LongObjectHashMap<Look> pending = new LongObjectHashMap<>();
    private final Set<NodeChannel> inquiries = new HashSet<>();
    private long inquiredAt;

    Witnesses(IoThread ioThread, Shared shared, SharedRounds rounds, RoutingTable routingTable) {
        this.ioThread = ioThread;
        this.shared = shared;
        this.rounds = rounds;
        this.routingTable = routingTable;
        inquiredAt = ioThread.now();
    }

    void renew(int shard) {
        int alike = firstAlike(rounds.view(), shard);
        if (!isFresh(renewed.get(alike))) {
            renewed.put(alike, look());
            tell(machine -> machine.renew(shard, routingTable::keyFloor));
        }
    }

    private Look look() {
        return new Look(rounds.view(), routingTable.revision(), rounds.inputs.get(), rounds.clock.nanos() + LOOK_NANOS);
    }

    private boolean isFresh(@Nullable Look look) {
        return look != null && look.inputs == rounds.inputs.get() && look.view.equals(rounds.view())
                && look.revision == routingTable.revision() && rounds.clock.nanos() - look.until < 0;
    }

    void tick() {
        tell(Rounds::review);
        rounds.inputs.incrementAndGet();
    }

    /** The map probes linearly and does not stir its keys. Multiplying by an odd number does, and keeps them distinct. */
    static long grantKey(int shard, int node) {
        return ((long) Shards.ordinal(shard) * Integer.MAX_VALUE + node) * 0x9E3779B97F4A7C15L;
    }

    /** Also renews the lease, when that is due. */
    Rounds.Verdict judge(int shard, Identity node) {
        if (isGranted(shard, node)) {
            return Rounds.Verdict.HELD;
        }
        renew(shard);
        long key = alikeKey(rounds.view(), shard, node);
        if (isFresh(pending.get(key))) {
            return Rounds.Verdict.PENDING;
        }
        Look look = look();
        return rounds.read(machine -> {
            Rounds.Lull lull = machine.lull(shard, node, routingTable::keyFloor);
            if (lull == null) {
                Rounds.Verdict verdict = machine.judge(shard, node, routingTable::keyFloor);
                if (verdict == Rounds.Verdict.PENDING && !machine.isSaidToHaveMoved(shard)) {
                    pending.put(key, look);
                }
                return verdict;
            }
            // Calls that have waited for this lease must not be overtaken.
            if (!pending.isEmpty()) {
                pending.clear();
            }
            Grant grant = new Grant(rounds.view(), routingTable.revision(), node.rank(), lull.until());
            if (lull.forAlike()) {
                forAlike.put(alikeKey(grant.view, shard, node), grant);
            } else {
                forOne.put(grantKey(shard, node.node()), grant);
            }
            return Rounds.Verdict.HELD;
        });
    }

    private boolean isGranted(int shard, Identity node) {
        SharedRounds.View view = rounds.view();
        return isInForce(forAlike.get(alikeKey(view, shard, node)), view, node)
                || isInForce(forOne.get(grantKey(shard, node.node())), view, node);
    }

    private static long alikeKey(SharedRounds.View view, int shard, Identity node) {
        return grantKey(firstAlike(view, shard), node.node());
    }

    private static int firstAlike(SharedRounds.View view, int shard) {
        ProvenRoutes routes = view.routes();
        return routes == null ? shard : routes.firstAlike(shard);
    }

    private boolean isInForce(@Nullable Grant grant, SharedRounds.View view, Identity node) {
        return grant != null && grant.view.equals(view) && grant.revision == routingTable.revision()
                && grant.rank == node.rank() && rounds.clock.nanos() - grant.until < 0;
    }

    /** Whether the lease holds already. */
    boolean holds(int shard, Identity node) {
        return isGranted(shard, node)
                || rounds.read(machine -> machine.judge(shard, node, routingTable::keyFloor)) == Rounds.Verdict.HELD;
    }

    /** A node may have newer routes than this client. */
    void mayBeStale(NodeChannel channel) {
        if (ioThread.now() - inquiredAt >= WHEN_STALE_NANOS) {
            inquire(channel);
        }
    }

    /** A call is getting nowhere, which stale routes could explain. */
    void stuck() {
        if (ioThread.now() - inquiredAt >= WHEN_STUCK_NANOS && routingTable.isProven()) {
            // A seed may be the only node left that this client knows; a member, the only honest one.
            routingTable.anySeedAndMember().forEach(this::inquire);
        }
    }

    void inquire(NodeChannel channel) {
        inquiredAt = ioThread.now();
        if (inquiries.size() < MAX_INQUIRIES && inquiries.add(channel)) {
            ask(inquiry(channel), () -> inquiries.remove(channel));
        }
    }

    /** Takes a proof that the application asked a node for. */
    void offered(NodeChannel channel, Identity node, Reply proof) {
        take(inquiry(channel), node, proof);
    }

    private Question<ProvenRoutes> inquiry(NodeChannel channel) {
        return rounds.read(machine -> machine.inquiry(channel.address, channel.node()));
    }

    private void tell(Consumer<Rounds<ProvenRoutes>> input) {
        var questions = rounds.tell(input);
        routingTable.follow(rounds.view().routes());
        questions.forEach(question -> ask(question, () -> {}));
    }

    private void ask(Question<ProvenRoutes> question, Runnable ended) {
        ProvenRoutes base = question.base();
        long known = base == null ? Request.ProveRoutes.NOTHING : base.map.version();
        NodeChannel usual = question.afresh() ? null : routingTable.linkAt(question.witness(), question.node());
        NodeChannel channel = usual != null
                ? usual
                : routingTable.linkApart(shared.options().addressToDial(question.node(), question.witness()),
                        base == null ? shared.retirements() : base.known);
        ioThread.probe(channel, question.forProof() ? new Request.ProveRoutes(known) : new Request.Confirm(known),
                (by, reply) -> {
                    if (usual == null) {
                        channel.close("is no longer needed");
                    }
                    ended.run();
                    take(question, by, reply);
                });
    }

    private void take(Question<ProvenRoutes> question, @Nullable Identity by, Reply reply) {
        tell(machine -> {
            if (by != null && reply instanceof Reply.Confirmation confirmation) {
                machine.confirmed(question, by, confirmation);
            } else if (by != null && reply instanceof Reply.RoutesProof proof) {
                machine.proved(question, by,
                        base -> ProvenRoutes.from(base, Hash.parse(shared.cluster()), shared.retirements(), proof));
            } else {
                machine.failed(question, by != null, (Reply.Failure) reply);
            }
        });
        rounds.inputs.incrementAndGet();
        rounds.watchers.forEach(Runnable::run);
    }
}
