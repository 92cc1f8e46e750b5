package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Holds the requests that may not yet be sent, and the replies that may not yet be believed, in order, by shard. */
final class LeaseQueue {
    /** Each is looked at again this often, since another node or another shard's members may do for it. */
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Held(PendingCall call, Runnable retry) {}

    /** The first call's node stands for all, since it is the shard's members that they wait for. */
    private record Queue(Identity node, long since, List<Held> held) {}

    private final IoThread ioThread;
    private final RoutingTable routingTable;
    private final Leases leases;
    private final Runnable stuck;
    private final Map<Integer, Queue> queues = new LinkedHashMap<>();

    LeaseQueue(IoThread ioThread, RoutingTable routingTable, RoutesFetcher fetcher) {
        this.ioThread = ioThread;
        this.routingTable = routingTable;
        leases = new Leases(ioThread, routingTable, fetcher, this::answered);
        stuck = fetcher::stuck;
    }

    Leases leases() {
        return leases;
    }

    void hold(int shard, Identity node, PendingCall call, Runnable retry) {
        queues.computeIfAbsent(shard, key -> new Queue(node, ioThread.now(), new ArrayList<>())).held
                .add(new Held(call, retry));
    }

    private void answered(int witness) {
        if (!queues.isEmpty()) {
            queues.keySet().stream().filter(shard -> routingTable.map().seating(shard).seats(witness)).toList()
                    .forEach(this::releaseIfDecided);
        }
    }

    void tick() {
        for (int shard : List.copyOf(queues.keySet())) {
            leases.renew(shard);
            releaseIfDecided(shard);
            Queue queue = queues.get(shard);
            if (queue != null && ioThread.now() - queue.since > REVIEW_NANOS) {
                Reply.Failure setback = leases.setback(shard);
                for (Held held : queue.held) {
                    held.call.setback = setback;
                    held.call.leaseTries++;
                }
                stuck.run();
                release(shard);
            }
        }
    }

    private void releaseIfDecided(int shard) {
        Queue queue = queues.get(shard);
        if (queue != null && leases.judge(shard, queue.node, true) != Leases.Verdict.PENDING) {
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
