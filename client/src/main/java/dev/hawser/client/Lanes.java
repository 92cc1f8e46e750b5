package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A client's threads, behind the door that checks requests and bounds their memory. */
final class Lanes {
    private final Shared shared;
    private final EventLoopGroup loops;
    private final List<Lane> lanes;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final Reply.Failure full;

    Lanes(Shared shared) {
        this.shared = shared;
        loops = Sockets.loops("hawser-client", shared.options().threads());
        lanes = Stream.generate(() -> new Lane(shared, loops.next())).limit(shared.options().threads()).toList();
        full = Reply.Failure.of(ErrorCode.OVERLOADED, "the client's unanswered requests fill its "
                + shared.options().memoryBytes() + " bytes; wait for some, or give it more memory");
    }

    String cluster() {
        return shared.cluster();
    }

    void send(Request request, int pinned, long timeoutNanos, Consumer<Reply> onReply) {
        Reply.Failure refusal = Checks.refusal(request);
        if (refusal != null) {
            onReply.accept(refusal);
            return;
        }
        int bytes = Checks.bytes(request);
        if (shared.heldBytes().addAndGet(bytes) > shared.options().memoryBytes()) {
            shared.heldBytes().addAndGet(-bytes);
            onReply.accept(full);
            return;
        }
        laneFor(request).submit(new Call(request, pinned, bytes, timeoutNanos, onReply));
    }

    /** A stream keeps to one lane, so that its appends leave in the order in which they were made. */
    private Lane laneFor(Request request) {
        int hash = 0;
        if (request instanceof Request.Append append) {
            hash = 961 * append.tenant().hashCode() + append.stream().hashCode();
        } else if (request instanceof Request.Read read) {
            hash = 961 * read.tenant().hashCode() + read.stream().hashCode();
        } else if (request instanceof Request.Feed feed) {
            hash = feed.shard();
        }
        return lanes.get(((hash * 0x9E3779B9) >>> 16) % lanes.size());
    }

    boolean onLaneThread() {
        return lanes.stream().anyMatch(Lane::inLoop);
    }

    void close() {
        if (closed.compareAndSet(false, true)) {
            CompletableFuture<?> ended = CompletableFuture
                    .allOf(lanes.stream().map(Lane::close).toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> loops.shutdownGracefully(0, 1, TimeUnit.SECONDS));
            if (!onLaneThread()) {
                ended.join();
            }
        }
    }
}
