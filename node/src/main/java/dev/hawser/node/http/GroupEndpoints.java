package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Group;
import dev.hawser.client.feed.ReadAhead;
import dev.hawser.client.feed.Worker;
import dev.hawser.pools.Resource;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A group's workers. A worker carries all its state in a ticket, so any node can serve its next request. */
final class GroupEndpoints {
    private static final int WAIT_SECONDS = 5;
    private static final int LONGEST_WAIT_SECONDS = 30;

    /** The requests of one call. They end when its caller has gone, or a wait could rejoin for a worker that has since left. */
    private static final class Step implements Feeds.Sender {
        private static final Reply GONE = Reply.Failure.of(ErrorCode.BAD_REQUEST,
                "keep the connection open, in both directions, until the reply has come");

        private final Feeds.Sender sender;
        private final BooleanSupplier isAwaited;
        volatile boolean mayHaveSaved;

        Step(Feeds.Sender sender, BooleanSupplier isAwaited) {
            this.sender = sender;
            this.isAwaited = isAwaited;
        }

        @Override
        public CompletableFuture<Reply> send(Request request) {
            if (!isAwaited.getAsBoolean()) {
                return CompletableFuture.completedFuture(GONE);
            }
            return sender.send(request).thenApply(reply -> {
                if (request instanceof Request.Append
                        && (!(reply instanceof Reply.Failure failure) || failure.code() == ErrorCode.OUTCOME_UNKNOWN)) {
                    mayHaveSaved = true;
                }
                return reply;
            });
        }
    }

    private final Backend backend;
    private final Feeds.Sender sender;

    GroupEndpoints(Backend backend, ReadAhead ahead) {
        this.backend = backend;
        sender = ahead.forCallers(backend::send);
    }

    CompletableFuture<Response> next(HttpCall call) {
        Duration wait = Duration
                .ofSeconds(Math.min(call.target().number("wait", 0, WAIT_SECONDS), LONGEST_WAIT_SECONDS));
        return as(call, call.isAwaited(), worker -> {
            boolean kept = worker.save();
            FeedBatch batch = worker.next(wait);
            Reply.Failure trouble = worker.trouble();
            String ticket = worker.ticket(!backend.isUpgraded());
            return Response.page(EventJson.page(batch, 0, batch.events().size(), EventJson.Breaks.KEPT, json -> {
                json.writeStringField("ticket", ticket);
                json.writeBooleanField("fenced", !kept);
                int[] shards = worker.shards().stream().mapToInt(shard -> shard).toArray();
                json.writeFieldName("shards");
                json.writeArray(shards, 0, shards.length);
                json.writeStringField("trouble", trouble == null ? null : trouble.message());
            }));
        });
    }

    CompletableFuture<Response> leave(HttpCall call) {
        return as(call, () -> true, worker -> {
            worker.close();
            boolean kept = worker.save();
            return Response.json(200, JsonWriting.object(16, json -> json.writeBooleanField("fenced", !kept)));
        });
    }

    private CompletableFuture<Response> as(HttpCall call, BooleanSupplier goesOn, Function<Worker, Response> work) {
        String key = call.key();
        Group group = group(call);
        String ticket = ticket(call);
        call.reserve(Resource.STREAMS, 1);
        Step step = new Step(sender, goesOn);
        Feeds feeds = new Feeds(new FeedLease(step, call.reservation()), key, backend.cluster(),
                backend.bulk(call.reservation().payer()));
        return PositionEndpoints.blocking(() -> {
            try {
                return work.apply(feeds.resume(group, ticket));
            } catch (HawserException refusal) {
                throw step.mayHaveSaved
                        ? Problem.of(ErrorCode.OUTCOME_UNKNOWN,
                                "the ticket may have been saved; send it again. Cause: " + refusal.failure().message())
                        : refusal;
            }
        });
    }

    private static Group group(HttpCall call) {
        Target target = call.target();
        try {
            FeedScope scope = FeedEndpoints
                    .narrow(new FeedScope(target.choice("all_tenants", "false", "true") ? null : call.tenant(),
                            target.text("stream")), target, "stream", "all_tenants", "wait", "patience");
            return new Group(call.tenant(), call.name("group name", 4), scope, FeedEndpoints.startsAtEnd(target),
                    target.limit(), Duration.ofSeconds(target.number("patience", 0, Group.PATIENCE.toSeconds())));
        } catch (IllegalArgumentException outOfRange) {
            throw Problem.badRequest(String.valueOf(outOfRange.getMessage()));
        }
    }

    /** A null or empty one is none, as it is in a script's first turn round a loop. */
    private static @Nullable String ticket(HttpCall call) {
        String ticket = call.body().length == 0 ? "" : BodyReader.read(call.body(), body -> {
            String text = "";
            BodyReader.Fields fields = body.object("the body", List.of("ticket"));
            for (String field = fields.next(); field != null; field = fields.next()) {
                text = body.isNull() ? "" : body.string(field);
            }
            return text;
        });
        return ticket.isEmpty() ? null : ticket;
    }
}
