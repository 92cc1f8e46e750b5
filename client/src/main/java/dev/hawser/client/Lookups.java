package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Fetches what calls need before they can be routed. However many calls wait for a fact, it is asked for once. */
final class Lookups {
    /** Routes are fetched this often while the client is in use, so that it learns of retired keys. */
    private static final long ROUTINE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long WHEN_STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long WHEN_STALE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Pending(Call lookup, ArrayDeque<Call> waiting) {}

    private final Lane lane;
    private final Shared shared;
    private final Topology topology;
    private final Consumer<Call> dispatch;
    /** By request, which includes the credential: one caller's refusal is never another's. */
    private final Map<Request, Pending> pending = new HashMap<>();
    private long refreshedAt = System.nanoTime();
    private boolean refreshing;

    Lookups(Lane lane, Shared shared, Topology topology, Consumer<Call> dispatch) {
        this.lane = lane;
        this.shared = shared;
        this.topology = topology;
        this.dispatch = dispatch;
    }

    /** Returns true if the call can be routed. Otherwise it is dispatched again, or failed, when a lookup ends. */
    boolean prepare(Call call) {
        Supplier<Reply.Routes> source = shared.options().routes();
        if (source != null) {
            topology.learn(source.get());
        }
        if (topology.mayAskSeeds(call)) {
            return true;
        }
        boolean due = source == null && call.startedAt - refreshedAt > ROUTINE_NANOS;
        // New routes can close a connection, which would leave an operation that is under way on it unknown.
        if (!topology.trusted() || (due && !call.repeatable())) {
            await(topology.routesFor(call), call);
            return false;
        }
        if (due) {
            refresh(call, Call.ANOTHER_WITNESS, ROUTINE_NANOS);
        }
        if (call.shard != Call.NO_SHARD || call.pinned != 0) {
            return true;
        } else if (call.request instanceof Request.Append append) {
            return locate(call, append.tenant(), append.stream());
        } else if (call.request instanceof Request.Read read) {
            return locate(call, read.tenant(), read.stream());
        } else if (call.request instanceof Request.Feed feed) {
            return place(call, feed.shard());
        }
        return true;
    }

    /** A node has newer routes than this lane. */
    void routesAreStale(Call call, int node) {
        refresh(call, node, WHEN_STALE_NANOS);
    }

    /** A call is getting nowhere, which stale routes could explain. */
    void stuck(Call call) {
        refresh(call, Call.ANOTHER_WITNESS, WHEN_STUCK_NANOS);
    }

    private boolean locate(Call call, String tenant, String stream) {
        String key = call.request.key();
        ShardRange shards = shared.locations().get(new Locations.Name(key, tenant));
        // Joining a lookup that another lane has overtaken keeps this lane's calls in order.
        if (shards == null || (!pending.isEmpty() && pending.containsKey(new Request.Locate(key, tenant)))) {
            await(new Request.Locate(key, tenant), call);
            return false;
        }
        return place(call, shards.shardOf(stream));
    }

    private boolean place(Call call, int shard) {
        if (shard >= topology.shardCount()) {
            lane.finish(call, Reply.Failure.of(ErrorCode.BAD_REQUEST,
                    "there is no shard " + shard + "; the cluster has " + topology.shardCount()));
            return false;
        }
        call.shard = shard;
        return true;
    }

    private void await(Request request, Call call) {
        Pending asked = pending.get(request);
        boolean first = asked == null;
        if (asked == null) {
            Call lookup = new Call(request, 0, 0, call.deadline - System.nanoTime(), reply -> resolved(request, reply));
            asked = new Pending(lookup, new ArrayDeque<>(2));
            pending.put(request, asked);
        }
        asked.waiting().add(call);
        call.lookup = asked.lookup();
        if (first) {
            lane.begin(asked.lookup());
        }
    }

    private void resolved(Request request, Reply reply) {
        Pending asked = Objects.requireNonNull(pending.remove(request));
        if (reply instanceof Reply.Routes) {
            refreshedAt = System.nanoTime();
        }
        boolean ranOutOfTime = System.nanoTime() - asked.lookup().deadline >= 0;
        for (Call call : asked.waiting()) {
            call.lookup = null;
            if (reply instanceof Reply.Failure && !ranOutOfTime) {
                lane.finish(call, reply);
            } else {
                // A call that joined later has time left for a lookup of its own.
                call.setback = reply instanceof Reply.Failure ? asked.lookup().setback : null;
                dispatch.accept(call);
            }
        }
    }

    private void refresh(Call cause, int node, long gapNanos) {
        long now = System.nanoTime();
        if (!refreshing && now - refreshedAt >= gapNanos && topology.trusted()
                && shared.options().routes() == null) {
            refreshing = true;
            refreshedAt = now;
            Request request = topology.routesFor(cause);
            ask(request, node, () -> {
                if (topology.witnesses.disputed()) {
                    ask(request, Call.ANOTHER_WITNESS, () -> refreshing = false);
                } else {
                    refreshing = false;
                }
            });
        }
    }

    private void ask(Request request, int node, Runnable then) {
        Call call = new Call(request, 0, 0, REFRESH_TIMEOUT_NANOS, reply -> then.run());
        call.hint = node;
        lane.begin(call);
    }
}
