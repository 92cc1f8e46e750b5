package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.protocol.trust.TenantProof;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds each call's shard. However many calls wait for where a tenant lives, it is asked for once. */
final class MetadataFetcher {
    /** It includes the credential, so that one caller's refusal is never another's. */
    private record Question(Request.Locate request, int pinned) {}

    private record Pending(PendingCall lookup, ArrayDeque<PendingCall> waiting) {}

    private final IoThread ioThread;
    private final Locations locations;
    private final RoutingTable routingTable;
    private final Consumer<PendingCall> dispatch;
    private final Map<Question, Pending> pending = new HashMap<>();

    MetadataFetcher(IoThread ioThread, Locations locations, RoutingTable routingTable, Consumer<PendingCall> dispatch) {
        this.ioThread = ioThread;
        this.locations = locations;
        this.routingTable = routingTable;
        this.dispatch = dispatch;
    }

    /** Returns true if the call can be routed. Otherwise it is dispatched again, or failed, when a lookup ends. */
    boolean prepare(PendingCall call) {
        if (call.shard != PendingCall.NO_SHARD) {
            return true;
        } else if (call.request instanceof Request.Write append) {
            return locate(call, append.tenant(), append.stream());
        } else if (call.request instanceof Request.Read read) {
            return locate(call, read.tenant(), read.stream());
        } else if (call.request instanceof Request.Feed feed) {
            return feed.tenant() == null ? place(call, feed.shard()) : locate(call, feed.tenant(), null);
        } else if (call.request instanceof Request.OfShard ofShard) {
            return locate(call, ofShard.tenant(), null);
        } else if (call.request instanceof Request.History history) {
            return place(call, history.shard());
        } else if (call.request instanceof Request.Call named && named.operation().equals(Request.Call.RECEIPT)) {
            return locateReceipt(call, new WireReader(named.body()));
        } else if (call.request instanceof Request.Locate locate) {
            call.head = routingTable.proven().head;
            call.outgoing = new Request.Locate(locate.key(), locate.tenant(), call.head.tenants());
        } else if (call.request instanceof Request.Routes) {
            call.outgoing = new Request.ProveRoutes(routingTable.map().version());
        }
        return true;
    }

    /** Remembers where a tenant lives, and returns true, if the reply proves it. */
    boolean accept(PendingCall lookup, Reply.Located located) {
        Request.Locate asked = (Request.Locate) lookup.request;
        try {
            if (!TenantProof.decode(located.proof()).proves(Objects.requireNonNull(lookup.head), asked.tenant(),
                    located.shards())) {
                return false;
            }
        } catch (MalformedException noProof) {
            return false;
        }
        locations.put(new Locations.Name(asked.key(), asked.tenant()), located.shards());
        return true;
    }

    private boolean locateReceipt(PendingCall call, WireReader body) {
        String tenant;
        String stream;
        try {
            tenant = body.string();
            stream = body.string();
        } catch (MalformedException e) {
            return refuse(call, "the request is malformed: " + e.getMessage());
        }
        return locate(call, tenant, stream);
    }

    /** {@code stream} is null for a feed or a listing, which names its shard. */
    private boolean locate(PendingCall call, String tenant, @Nullable String stream) {
        String key = call.request.key();
        ShardRange shards = locations.get(new Locations.Name(key, tenant));
        // Joining a lookup that another I/O thread has overtaken keeps this I/O thread's calls in order.
        if (shards == null || (!pending.isEmpty() && pending.containsKey(question(call, tenant)))) {
            await(question(call, tenant), call);
            return false;
        }
        if (call.request instanceof Request.Batch batch && !shards.isOneShard(batch.appends())) {
            split(call, batch, shards);
            return false;
        }
        if (stream != null) {
            return place(call, shards.shardOf(stream));
        }
        if (call.request instanceof Request.OfShard ofShard) {
            return place(call, ofShard.shard());
        }
        int shard = ((Request.Feed) call.request).shard();
        return shards.contains(shard) ? place(call, shard) : refuse(call, "that shard is not part of this feed");
    }

    private void split(PendingCall call, Request.Batch batch, ShardRange shards) {
        call.split = true;
        BatchParts.sendByShard(batch, shards, (request, onReply) -> {
            PendingCall part = new PendingCall(request, call.pinned, Checks.bytes(request), true, call.startedAt,
                    call.deadline - call.startedAt, onReply);
            part.strict = call.strict;
            ioThread.beginPart(part);
        }, reply -> ioThread.finish(call, reply));
    }

    private static Question question(PendingCall call, String tenant) {
        return new Question(new Request.Locate(call.request.key(), tenant), call.pinned);
    }

    private boolean place(PendingCall call, int shard) {
        if (shard >= routingTable.map().shardCount()) {
            return refuse(call, "there is no shard " + shard + "; the cluster has " + routingTable.map().shardCount());
        }
        call.shard = shard;
        return true;
    }

    private boolean refuse(PendingCall call, String problem) {
        ioThread.finish(call, Reply.Failure.of(ErrorCode.BAD_REQUEST, problem));
        return false;
    }

    private void await(Question question, PendingCall call) {
        Pending asked = pending.get(question);
        boolean first = asked == null;
        if (asked == null) {
            long now = ioThread.now();
            PendingCall lookup = new PendingCall(question.request, question.pinned, 0, true, now, call.deadline - now,
                    reply -> resolved(question, reply));
            asked = new Pending(lookup, new ArrayDeque<>(2));
            pending.put(question, asked);
        }
        asked.waiting().add(call);
        call.lookup = asked.lookup();
        if (first) {
            ioThread.begin(asked.lookup());
        }
    }

    private void resolved(Question question, Reply reply) {
        Pending asked = Objects.requireNonNull(pending.remove(question));
        boolean ranOutOfTime = ioThread.now() - asked.lookup().deadline >= 0;
        for (PendingCall call : asked.waiting()) {
            call.lookup = null;
            if (reply instanceof Reply.Failure && !ranOutOfTime) {
                ioThread.finish(call, reply);
            } else {
                // A call that joined later has time left for a lookup of its own.
                call.setback = reply instanceof Reply.Failure ? asked.lookup().setback : null;
                dispatch.accept(call);
            }
        }
    }
}
