package dev.hawser.transport;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's side of its clients' connections. See {@link NodeConnection} for the protocol. */
public final class ClientPort {
    private static final Reply BUSY = Reply.Failure.of(ErrorCode.OVERLOADED,
            "too many requests are in flight at this node; retry after a pause");
    /** What a request costs to remember, beyond its own bytes. */
    private static final int REQUEST_OVERHEAD_BYTES = 256;

    private final BiConsumer<Request, Consumer<Reply>> handler;
    private final Consumer<Refusal> refused;
    private final long budgetBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    /**
     * @param handler replies exactly once, on any thread
     * @param budgetBytes bounds the unanswered requests of all connections; one connection may take half
     */
    public ClientPort(BiConsumer<Request, Consumer<Reply>> handler, long budgetBytes, Consumer<Refusal> refused) {
        this.handler = handler;
        this.refused = refused;
        this.budgetBytes = Math.max(budgetBytes, 2L * NodeConnection.MAX_REQUEST_FRAME_BYTES);
    }

    /** Serves a connection. Call it on the connection's event loop. */
    public void serve(Sockets.Secured secured) {
        new Session(secured.channel()).attach(NodeConnection.MAX_REQUEST_FRAME_BYTES);
    }

    private record Answer(long id, Reply reply) {}

    private final class Session extends Framed<Answer> {
        private final AtomicInteger inFlight = new AtomicInteger();
        private final AtomicLong inFlightBytes = new AtomicLong();

        Session(Channel channel) {
            super(channel);
        }

        @Override
        protected void received(ByteBuffer frame) {
            if (!frame.hasRemaining() && channel.isWritable()) {
                sendEmptyFrame();
            }
            for (WireReader in = new WireReader(frame); in.hasMore();) {
                int start = frame.position();
                long id = in.number();
                Request request = Request.read(in);
                admit(id, request, frame.position() - start + REQUEST_OVERHEAD_BYTES);
            }
            if (unsentBytes() > budgetBytes / 8) {
                // The client is not reading its replies, so it gets no more of them.
                channel.config().setAutoRead(false);
            }
        }

        private void admit(long id, Request request, int bytes) {
            // Refusing keeps the connection moving: its pings are still answered, and the client learns at once.
            if (inFlight.get() >= NodeConnection.MAX_IN_FLIGHT || inFlightBytes.get() + bytes > budgetBytes / 2
                    || heldBytes.get() + bytes > budgetBytes) {
                enqueue(new Answer(id, BUSY));
                return;
            }
            hold(1, bytes);
            handler.accept(request, reply -> {
                hold(-1, -bytes);
                enqueue(new Answer(id, reply));
            });
        }

        private void hold(int requests, int bytes) {
            inFlight.addAndGet(requests);
            inFlightBytes.addAndGet(bytes);
            heldBytes.addAndGet(bytes);
        }

        @Override
        protected void sent() {
            if (!channel.config().isAutoRead() && unsentBytes() <= budgetBytes / 8) {
                channel.config().setAutoRead(true);
            }
        }

        @Override
        protected void encode(Answer answer, WireWriter out) {
            // A small read can have a large reply. Dropping one loses nothing, unlike dropping an append's.
            boolean read = answer.reply() instanceof Reply.Page || answer.reply() instanceof Reply.FeedPage;
            (read && unsentBytes() > budgetBytes / 2 ? BUSY : answer.reply()).write(out.number(answer.id()));
        }

        @Override
        protected boolean sharesFrames() {
            return true;
        }

        @Override
        protected void closed(@Nullable Throwable cause) {
            Refusal refusal = cause == null ? null : Refusal.of(cause);
            if (refusal != null) {
                refused.accept(refusal);
            }
        }
    }
}
