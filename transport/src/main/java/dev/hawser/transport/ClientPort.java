package dev.hawser.transport;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's side of its clients' connections. See {@link NodeConnection} for the protocol. */
public final class ClientPort {
    private static final Reply BUSY = Reply.Failure.of(ErrorCode.OVERLOADED,
            "too many requests are in flight at this node; retry after a pause");
    /** What a request costs to remember, beyond its own bytes. */
    private static final int REQUEST_OVERHEAD_BYTES = 256;
    private static final int EVENT_OVERHEAD_BYTES = 256;
    private static final int SMALL_PAGE_BYTES = 16 << 10;

    private final Function<@Nullable Identity, BiConsumer<Request, Consumer<Reply>>> handlers;
    private final Consumer<Refusal> refused;
    private final long budgetBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final AtomicLong queuedPageBytes = new AtomicLong();
    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();

    /**
     * @param handlers gives a connection's handler, from the certificate that this end showed on it. A handler replies
     *     exactly once, on any thread.
     * @param budgetBytes bounds the unanswered requests of all connections, of which one may take half; and, as much
     *     again, their incomplete frames and unsent replies; and, as much again, pages not yet encoded
     */
    public ClientPort(Function<@Nullable Identity, BiConsumer<Request, Consumer<Reply>>> handlers, long budgetBytes,
            Consumer<Refusal> refused) {
        this.handlers = handlers;
        this.refused = refused;
        this.budgetBytes = Math.max(budgetBytes, 4L * NodeConnection.MAX_REQUEST_FRAME_BYTES);
    }

    /** Serves a connection. Call it on the connection's event loop. */
    public void serve(Sockets.Secured secured) {
        Session session = new Session(secured.channel(), secured.local());
        sessions.add(session);
        session.attach(NodeConnection.MAX_REQUEST_FRAME_BYTES);
    }

    /** Closes the connections on which this end showed a key below this rank. */
    public void closeBelow(long rank) {
        sessions.stream().filter(session -> session.shownRank < rank).forEach(Session::close);
    }

    /** Closes the connections that have sat longest on buffers, so that a few stalled clients cannot starve the rest. */
    private synchronized void shed() {
        while (bufferedBytes.get() > budgetBytes) {
            Session stalest = null;
            for (Session session : sessions) {
                if (session.buffered > 0 && (stalest == null || session.movedNanos - stalest.movedNanos < 0)) {
                    stalest = session;
                }
            }
            if (stalest == null) {
                return;
            }
            stalest.release();
            stalest.close();
            refused.accept(Refusal.STALLED);
        }
    }

    /** About the memory that a page holds, or 0 for a small one and for any other reply. */
    private static int largePageBytes(Reply reply) {
        List<StoredEvent> events = reply instanceof Reply.Page page
                ? page.events()
                : reply instanceof Reply.FeedPage feed ? feed.events() : List.of();
        int bytes = 0;
        for (StoredEvent stored : events) {
            bytes += EVENT_OVERHEAD_BYTES + stored.event().data().length;
        }
        return bytes > SMALL_PAGE_BYTES ? bytes : 0;
    }

    private record Answer(long id, Reply reply, int queuedBytes) {}

    private final class Session extends Framed<Answer> {
        private final long shownRank;
        private final BiConsumer<Request, Consumer<Reply>> handler;
        private final AtomicInteger inFlight = new AtomicInteger();
        private final AtomicLong inFlightBytes = new AtomicLong();
        private volatile long buffered;
        /** When this connection last held nothing, finished a frame or had a write taken. */
        private volatile long movedNanos;
        private boolean released;
        private long ownPageBytes;
        private int partBytes;
        private int refusedSinceWrite;

        Session(Channel channel, @Nullable Identity shown) {
            super(channel);
            shownRank = shown == null ? 0 : shown.rank();
            handler = handlers.apply(shown);
        }

        @Override
        protected void received(ByteBuffer frame) {
            if (!frame.hasRemaining() && channel.isWritable()) {
                sendEmptyFrame();
            }
            int items = 0;
            for (WireReader in = new WireReader(frame); in.hasMore();) {
                WireReader.require(++items <= BATCH_ITEMS, "too many requests in one frame");
                int start = frame.position();
                long id = in.number();
                Request request = Request.read(in);
                admit(id, request, frame.position() - start + REQUEST_OVERHEAD_BYTES);
            }
            if (items > 0) {
                movedNanos = System.nanoTime();
            }
            if (unsentBytes() > budgetBytes / 8 || refusedSinceWrite > BATCH_ITEMS) {
                // The client is not reading its replies, so it gets no more of them.
                channel.config().setAutoRead(false);
            }
        }

        private void admit(long id, Request request, int bytes) {
            // Refusing keeps the connection moving: its pings are still answered, and the client learns at once.
            if (inFlight.get() >= NodeConnection.MAX_IN_FLIGHT || inFlightBytes.get() + bytes > budgetBytes / 2
                    || heldBytes.get() + bytes > budgetBytes) {
                refusedSinceWrite++;
                enqueue(new Answer(id, BUSY, 0));
                return;
            }
            hold(1, bytes);
            handler.accept(request, reply -> {
                hold(-1, -bytes);
                int large = largePageBytes(reply);
                enqueue(large == 0 || queuePage(large) ? new Answer(id, reply, large) : new Answer(id, BUSY, 0));
            });
        }

        /** Many threads read pages and one encodes them, so small requests can make them faster than they leave. */
        private synchronized boolean queuePage(long bytes) {
            if (released || (bytes > 0
                    && (ownPageBytes + bytes > budgetBytes / 2 || queuedPageBytes.get() + bytes > budgetBytes))) {
                return false;
            }
            ownPageBytes += bytes;
            queuedPageBytes.addAndGet(bytes);
            return true;
        }

        private void hold(int requests, int bytes) {
            inFlight.addAndGet(requests);
            inFlightBytes.addAndGet(bytes);
            heldBytes.addAndGet(bytes);
        }

        @Override
        protected void partlyReceived(int bytes) {
            partBytes = bytes;
            account();
        }

        @Override
        protected void written() {
            refusedSinceWrite = 0;
            account();
        }

        private void account() {
            long bytes = partBytes + unsentBytes();
            if (bytes != buffered && setBuffered(bytes) > budgetBytes) {
                shed();
            }
        }

        /** Returns the port's total. */
        private synchronized long setBuffered(long bytes) {
            if (released) {
                return 0;
            }
            if (buffered == 0) {
                movedNanos = System.nanoTime();
            }
            long change = bytes - buffered;
            buffered = bytes;
            return bufferedBytes.addAndGet(change);
        }

        private synchronized void release() {
            setBuffered(0);
            queuePage(-ownPageBytes);
            released = true;
            sessions.remove(this);
        }

        @Override
        protected void sent() {
            movedNanos = System.nanoTime();
            account();
            if (!channel.config().isAutoRead() && unsentBytes() <= budgetBytes / 8) {
                channel.config().setAutoRead(true);
            }
        }

        @Override
        protected void encode(Answer answer, WireWriter out) {
            if (answer.queuedBytes() > 0) {
                queuePage(-answer.queuedBytes());
            }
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
            release();
            Refusal refusal = cause == null ? null : Refusal.of(cause);
            if (refusal != null) {
                refused.accept(refusal);
            }
        }
    }
}
