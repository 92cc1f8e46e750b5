package dev.hawser.engine.requests;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.ReadAhead;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Brings admitted appends to the loop, in order and many at a time, so that their cache misses overlap. */
final class Arrivals {
    /** A turn of the loop ends only between tasks. */
    private static final int MOST_AT_ONCE = 64;
    private static final int DEPTHS = 7;

    private record Arrival(HostedShard shard, PendingWrite append) {
        long peek(int depth) {
            return depth == 0
                    ? shard.firstCommit + append.peek(0)
                    : Appends.of(shard).peekToSubmit(depth - 1) + append.peek(Math.min(depth, 2));
        }
    }

    private final Loop loop;
    private final Queue<Arrival> waiting = new ConcurrentLinkedQueue<>();
    private final Runnable submit = this::submit;

    Arrivals(Loop loop) {
        this.loop = loop;
    }

    /** From any thread. */
    void add(HostedShard shard, PendingWrite append) {
        waiting.add(new Arrival(shard, append));
        // Most of these find nothing left. With one for each, no append waits longer than any other task.
        loop.post(submit);
    }

    private void submit() {
        if (waiting.isEmpty()) {
            return;
        }
        Arrival[] taken = new Arrival[MOST_AT_ONCE];
        int count = 0;
        while (count < taken.length && !waiting.isEmpty()) {
            taken[count++] = waiting.remove();
        }
        Arrival[] due = Arrays.copyOf(taken, count);
        ReadAhead.of(due, DEPTHS, Arrival::peek);
        for (Arrival arrival : due) {
            Appends.of(arrival.shard).submit(arrival.append);
            loop.runDeferred();
        }
    }
}
