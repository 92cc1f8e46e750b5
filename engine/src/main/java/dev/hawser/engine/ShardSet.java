package dev.hawser.engine;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.gate.Rejection;
import dev.hawser.protocol.gate.Verified;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.message.Message;
import dev.hawser.protocol.quorum.Promise;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replicas that this node holds: it makes and drops them as the directory says, and brings them their messages. */
final class ShardSet {
    private static final int CALM_REPLICAS_PER_TICK = 512;

    final Loop loop;
    final Liveness liveness;
    final ReplicaHost host;
    final Waits waits;
    final Repairs repairs;
    final Throttle throttle;
    final FairQueue fairQueue;
    final Proposals proposals = new Proposals();

    private final AtomicReferenceArray<@Nullable HostedShard> byId;
    private final List<HostedShard> hosted = new ArrayList<>();
    private final BitSet led = new BitSet();
    private final BitSet restless = new BitSet();
    private BitSet ledSnapshot = new BitSet();
    private Consumer<byte[]> reports = _ -> {};
    private Runnable directoryCommits = () -> {};
    private volatile boolean anySure;
    private long calmTurnAt;
    private int nextTurn;
    private int firstRestless;

    ShardSet(Loop loop, Liveness liveness, ReplicaHost host, Repairs repairs) {
        this.loop = loop;
        this.liveness = liveness;
        this.host = host;
        this.repairs = repairs;
        waits = new Waits(loop);
        throttle = host.throttle;
        fairQueue = new FairQueue(loop::now, throttle::targetNanos, loop::later);
        calmTurnAt = loop.now();
        byId = loop.hosted;
    }

    /** Only a node's first boot may take an empty disk for new shards; at any other, it has lost them. */
    void start(long boot, boolean firstBoot, DirectoryDesk desk) {
        reports = desk::report;
        directoryCommits = desk::publish;
        new TreeMap<>(loop.store.takeRecovered()).forEach((id, saved) -> add(id, saved, boot));
        for (int id : loop.directory.hostedShards(loop.self())) {
            if (get(id) == null) {
                boolean founding = firstBoot && loop.directory.orderedGeneration(id) == 0;
                addEmpty(id, founding ? Promise.FOUNDING : Promise.BLANK, boot);
            }
        }
        reconcile(hosted.stream().map(shard -> shard.id).toList());
    }

    void reconcile(Collection<Integer> ids) {
        for (int id : new TreeSet<>(ids)) {
            HostedShard shard = get(id);
            if (loop.directory.hosts(id, loop.self())) {
                stir(id);
                if (shard == null) {
                    addEmpty(id, Promise.BLANK, loop.platform.random().nextLong());
                }
            } else if (shard != null
                    && shard.replica.chain().roster().target() <= loop.directory.orderedGeneration(id)) {
                // A directory copy that is older than the replica's own roster is no reason to delete anything.
                byId.set(id + 1, null);
                hosted.remove(shard);
                shard.drop();
                loop.store.drop(id);
            }
        }
    }

    private void addEmpty(int id, Promise promise, long nonce) {
        loop.store.save(id, promise);
        add(id, SavedReplica.empty(loop.cluster(), id, promise), nonce);
    }

    private void add(int id, SavedReplica saved, long nonce) {
        HostedShard shard = new HostedShard(id, this, saved, nonce);
        hosted.add(shard);
        byId.set(id + 1, shard);
    }

    /** From any thread. */
    @Nullable
    HostedShard get(int id) {
        return id >= Shards.DIRECTORY && id < loop.directory.shardCount() ? byId.get(id + 1) : null;
    }

    List<HostedShard> all() {
        return hosted;
    }

    @Nullable
    Rejection receive(Verified verified, Message.ForShard message) {
        HostedShard shard = get(message.shard());
        if (shard == null) {
            return Rejection.MISROUTED;
        }
        return switch (message) {
            case Message.Fetch fetch -> {
                repairs.onFetch(verified.from().node(), fetch);
                yield null;
            }
            case Message.Copy copy -> {
                repairs.onCopy(verified.from().node(), copy.run());
                yield null;
            }
            default -> shard.replica.receive(verified);
        };
    }

    /**
     * Runs replicas' timers, and returns whether an election wants the next tick soon. Looking at thousands of calm
     * replicas would hold up appends for milliseconds, so they take turns.
     */
    boolean tick() {
        waits.tick();
        if (loop.now() - calmTurnAt >= 0) {
            calmTurnAt = loop.now() + loop.settings.failureNanos() / 13;
            for (int i = Math.min(hosted.size(), CALM_REPLICAS_PER_TICK); i > 0; i--) {
                nextTurn = (nextTurn + 1) % hosted.size();
                stir(hosted.get(nextTurn).id);
            }
        }
        // Those that go first get the places for elections and hand-overs, so the start moves round.
        firstRestless = (firstRestless + CALM_REPLICAS_PER_TICK - 1) % byId.length();
        tickRestless(firstRestless, byId.length());
        tickRestless(0, firstRestless);
        return !restless.isEmpty();
    }

    private void tickRestless(int from, int to) {
        int[] bits = restless.get(from, to).stream().toArray();
        loop.prefetch.forEach(bits.length, i -> from + bits[i] - 1, i -> {
            int bit = from + bits[i];
            HostedShard shard = byId.get(bit);
            restless.clear(bit);
            if (shard != null && shard.tick()) {
                restless.set(bit);
            }
        });
    }

    /** Has a replica's timers run at the next tick. */
    void stir(int id) {
        restless.set(id + 1);
    }

    void stirAll() {
        hosted.forEach(shard -> stir(shard.id));
    }

    /** From any thread. */
    Reply.Failure misrouted(int id) {
        List<Integer> voters = loop.directory.voters(id, loop.directory.orderedGeneration(id));
        int hint = voters == null ? 0 : voters.stream().filter(node -> node != loop.self()).findFirst().orElse(0);
        return new Reply.Failure(ErrorCode.MISROUTED, "this node does not serve " + Diagnosis.name(id), hint,
                loop.directory.version());
    }

    void eachSecond() {
        fairQueue.eachSecond();
        repairs.eachSecond(place -> {
            HostedShard shard = get(place.shard());
            if (shard != null) {
                shard.giveUpOn(place.index());
            }
        });
    }

    void leadershipChanged(int id, boolean leads) {
        led.set(id + 1, leads);
        if (leads) {
            loop.counters.add(Counters.Kind.ELECTIONS_WON, 1);
            host.campaigns.won();
        }
    }

    /** A copy that is safe to hand to another thread. */
    BitSet led() {
        if (!ledSnapshot.equals(led)) {
            ledSnapshot = (BitSet) led.clone();
        }
        return ledSnapshot;
    }

    void becameSure() {
        anySure = true;
    }

    /** Once any replica is sure, this node's directory is no older than the cluster's was when this node started. */
    boolean anySure() {
        return anySure;
    }

    void report(byte[] record) {
        reports.accept(record);
    }

    void directoryCommitted() {
        directoryCommits.run();
    }
}
