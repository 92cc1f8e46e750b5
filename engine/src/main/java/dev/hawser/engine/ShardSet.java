package dev.hawser.engine;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.gate.Rejection;
import dev.hawser.protocol.gate.Verified;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.message.Message;
import dev.hawser.protocol.quorum.Promise;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replicas that this node holds: it makes and drops them as the directory says, and brings them their messages. */
final class ShardSet {
    final Loop loop;
    final Liveness liveness;
    final ReplicaHost host;
    final Waits waits;
    final Timers timers;
    final Repairs repairs;
    final Throttle throttle;
    final FairQueue fairQueue;
    final Proposals proposals = new Proposals();

    private final BitSet led = new BitSet();
    private BitSet ledSnapshot = new BitSet();
    private Consumer<byte[]> reports = _ -> {};
    private Runnable directoryCommits = () -> {};
    private volatile boolean anySure;

    ShardSet(Loop loop, Liveness liveness, ReplicaHost host, Repairs repairs) {
        this.loop = loop;
        this.liveness = liveness;
        this.host = host;
        this.repairs = repairs;
        waits = new Waits(loop);
        throttle = host.throttle;
        fairQueue = new FairQueue(loop::now, throttle::targetNanos, loop::later);
        timers = new Timers(loop);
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
        reconcile(all().stream().map(shard -> shard.id).toList());
    }

    void reconcile(Collection<Integer> ids) {
        for (int id : new TreeSet<>(ids)) {
            HostedShard shard = get(id);
            if (loop.directory.hosts(id, loop.self())) {
                timers.stir(id);
                if (shard == null) {
                    addEmpty(id, Promise.BLANK, loop.platform.random().nextLong());
                }
            } else if (shard != null
                    && shard.replica.chain().roster().target() <= loop.directory.orderedGeneration(id)) {
                // A directory copy that is older than the replica's own roster is no reason to delete anything.
                loop.hosted.remove(shard);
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
        loop.hosted.add(new HostedShard(id, this, saved, nonce));
    }

    /** From any thread. */
    @Nullable
    HostedShard get(int id) {
        return loop.hosted.get(id);
    }

    List<HostedShard> all() {
        return loop.hosted.all();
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

    /** From any thread. */
    Reply.Failure misrouted(int id) {
        List<Integer> voters = loop.directory.voters(id, loop.directory.orderedGeneration(id));
        int hint = voters == null ? 0 : voters.stream().filter(node -> node != loop.self()).findFirst().orElse(0);
        return new Reply.Failure(ErrorCode.MISROUTED, "this node does not serve " + Diagnosis.name(id), hint,
                loop.directory.version());
    }

    void leadershipChanged(int id, boolean leads) {
        led.set(Shards.ordinal(id), leads);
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
