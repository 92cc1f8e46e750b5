package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.trust.Rounds;
import dev.hawser.protocol.Shards;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Holds the requests that may not yet be sent, and the replies that may not yet be believed, in order, by shard. */
final class LeaseQueue {
    /** Each is looked at again this often, since another node or another shard's members may do for it. */
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** With more waiting, judging them all at each witness's answer would delay the next answer. They wait for a tick. */
    private static final int FEW_SHARDS = 256;

    private record Held(PendingCall call, Runnable retry) {}

    /** The first call's node stands for all, since it is the shard's members that they wait for. Null waits for routes. */
    private record Queue(@Nullable Identity node, long since, List<Held> held) {}

    private final IoThread ioThread;
    private final SharedRounds rounds;
    private final Witnesses witnesses;
    private final Map<Integer, Queue> queues = new LinkedHashMap<>();
    /** Whether an answer, which any thread may get, must wake this one. */
    private final AtomicBoolean listening = new AtomicBoolean();

    LeaseQueue(IoThread ioThread, SharedRounds rounds, Witnesses witnesses) {
        this.ioThread = ioThread;
        this.rounds = rounds;
        this.witnesses = witnesses;
        rounds.watchers.add(this::wake);
    }

    void hold(int shard, @Nullable Identity node, PendingCall call, Runnable retry) {
        queues.computeIfAbsent(shard, key -> new Queue(node, ioThread.now(), new ArrayList<>())).held
                .add(new Held(call, retry));
        listening.set(queues.size() <= FEW_SHARDS);
    }

    private void wake() {
        try {
            if (listening.compareAndSet(true, false)) {
                ioThread.io.execute(this::releaseDecided);
            }
        } catch (RejectedExecutionException closed) {
            // Its calls have ended.
        }
    }

    private void releaseDecided() {
        listening.set(!queues.isEmpty() && queues.size() <= FEW_SHARDS);
        List.copyOf(queues.keySet()).forEach(this::releaseIfDecided);
    }

    void tick() {
        releaseDecided();
        for (int shard : List.copyOf(queues.keySet())) {
            Queue queue = queues.get(shard);
            if (queue != null && ioThread.now() - queue.since > REVIEW_NANOS) {
                queue.held.forEach(held -> held.call.leaseTries += queue.node == null ? 0 : 1);
                witnesses.stuck();
                explain(shard, queue);
                release(shard);
            }
        }
    }

    private void explain(int shard, Queue queue) {
        Reply.Failure setback = Reply.Failure.of(ErrorCode.UNAVAILABLE,
                rounds.read(machine -> machine.obstacle(queue.node == null ? Shards.DIRECTORY : shard)));
        queue.held.forEach(held -> held.call.setback = setback);
    }

    /** A new call must not overtake those that waited for the lease which it finds. */
    void releaseIfDecided(int shard) {
        Queue queue = queues.isEmpty() ? null : queues.get(shard);
        if (queue == null) {
            return;
        }
        if (queue.node != null) {
            if (witnesses.judge(shard, queue.node) != Rounds.Verdict.PENDING) {
                release(shard);
            }
        } else if (rounds.view().routes() != null) {
            queue.held.forEach(held -> held.call.setback = null);
            release(shard);
        } else if (rounds.read(Rounds::hasHeardSeeds)) {
            explain(shard, queue);
            release(shard);
        }
    }

    private void release(int shard) {
        Queue queue = queues.remove(shard);
        for (Held held : queue == null ? List.<Held>of() : queue.held) {
            if (!held.call.done) {
                held.retry.run();
            }
        }
    }
}
