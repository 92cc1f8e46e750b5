package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.BatchTally;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Serves a request on this node if it can, and otherwise passes it on with the caller's own credential. */
final class Forwarder {
    private final BiConsumer<Request, Consumer<Reply>> local;
    private final BiConsumer<Request, Consumer<Reply>> remote;
    private final BiConsumer<Request, Consumer<Reply>> strictRemote;
    private final LongAdder forwarded = new LongAdder();

    /** The remote ones route and retry, as a client's {@code send} and {@code sendStrictly} do, perhaps on the engine's thread. */
    Forwarder(BiConsumer<Request, Consumer<Reply>> local, BiConsumer<Request, Consumer<Reply>> remote,
            BiConsumer<Request, Consumer<Reply>> strictRemote) {
        this.local = local;
        this.remote = remote;
        this.strictRemote = strictRemote;
    }

    CompletableFuture<Reply> send(Request request) {
        return send(request, false, (reply, _) -> reply);
    }

    /**
     * @param strict as for {@link Backend#write}
     * @param outcome is given the reply, and the node that this one would have had the request go to, or 0
     */
    <T> CompletableFuture<T> send(Request request, boolean strict, BiFunction<Reply, Integer, T> outcome) {
        CompletableFuture<T> result = new CompletableFuture<>();
        local.accept(request, reply -> {
            BatchTally tally = request instanceof Request.Batch batch ? new BatchTally(batch) : null;
            Reply setback = tally == null ? reply : tally.add(reply);
            if (setback instanceof Reply.Failure here && (here.isBurst() || anotherMayServe(request, here.code()))) {
                forwarded.increment();
                (strict ? strictRemote : remote).accept(request, there -> result
                        .complete(outcome.apply(
                                tally == null ? settle(here, there, strict) : settle(tally, reply, there, strict),
                                here.tryNode())));
            } else {
                result.complete(outcome.apply(reply, 0));
            }
        });
        return result;
    }

    long forwarded() {
        return forwarded.sum();
    }

    private static boolean anotherMayServe(Request request, ErrorCode code) {
        boolean tokenRead = request instanceof Request.Read read && read.token() != null;
        return switch (code) {
            case MISROUTED -> true;
            // A replica answers a token read itself or refuses, so that callers can tell which replica has what.
            case UNAVAILABLE, BEHIND, OUTCOME_UNKNOWN -> !tokenRead;
            default -> false;
        };
    }

    private static Reply settle(BatchTally tally, Reply here, Reply there, boolean strict) {
        if (here instanceof Reply.Failure whole
                && (there instanceof Reply.Failure || whole.code() != ErrorCode.OUTCOME_UNKNOWN)) {
            return settle(whole, there, strict);
        }
        tally.add(there);
        return tally.conclude(false, strict);
    }

    /** A refusal of the second attempt does not show that the first wrote nothing, and nor does a duplicate. */
    private static Reply settle(Reply.Failure here, Reply there, boolean strict) {
        boolean stillUnknown = here.code() == ErrorCode.OUTCOME_UNKNOWN && (there instanceof Reply.Failure
                || (strict && there.duplicate()));
        return stillUnknown ? here : there;
    }
}
