package dev.hawser.transport;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.pools.Footprint;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of its clients' connections. See {@link NodeConnection} for the protocol.
 *
 * <p>A request with a key holds a reservation until the socket has taken its reply. One that needs no key is never refused,
 * so no tenant's load can keep a client from confirming its lease: like a refusal, it goes on its connection's tab.
 */
public final class ClientPort {
    private static final int LARGE_REPLY_BYTES = 16 << 10;
    /** What a refusal, or a request without a key, costs until its reply has left. */
    private static final int UNRESERVED_ANSWER_BYTES = 256;
    /** A client that leaves this much of those unread is not listened to until it has caught up. */
    private static final int PAUSE_BYTES = 1 << 20;
    /** The requests of one read are handled before any other connection's. */
    private static final int READ_BYTES = 64 << 10;
    private static final int STALL_SECONDS = 30;
    /** How often a client is told that its frame is still arriving. Its socket's buffer hides that from it. */
    private static final long PROGRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** Enough for a handshake with a busy node, and for the answers that the old connection still owes. */
    private static final long RENEW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Reply RENEW = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "this node has a new key; connect again");
    private static final Reply.Failure WRONG_VERSION = Reply.Failure.of(ErrorCode.BAD_REQUEST,
            "this client is too old for the cluster, which no longer speaks its protocol; upgrade the client");

    /** What one connection's requests are given to. */
    public interface Handler {
        /** Answers exactly once, on any thread, and first adds what the answer takes to the reservation. */
        void handle(Request request, Reservation reservation, Consumer<Reply> reply);

        Payer requestPayer(Request request);

        /** Who would pay for the connection, if this were its first request. */
        Payer connectionPayer(Request request);
    }

    private record OnePayer(BiConsumer<Request, Consumer<Reply>> answers) implements Handler {
        @Override
        public void handle(Request request, Reservation reservation, Consumer<Reply> reply) {
            answers.accept(request, reply);
        }

        @Override
        public Payer requestPayer(Request request) {
            return Payer.OPERATORS;
        }

        @Override
        public Payer connectionPayer(Request request) {
            return Payer.OPERATORS;
        }
    }

    private final Function<Sockets.Secured, Handler> handlers;
    private final Pools pools;
    private final ConnectionBuffers buffers;
    private final Lobby lobby;
    private final Tunnels tunnels;
    private final Consumer<Refusal> refused;
    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();

    /** {@code handlers} gives a connection's handler, from the certificates that were shown on it. */
    public ClientPort(Function<Sockets.Secured, Handler> handlers, ConnectionBuffers buffers,
            Consumer<Refusal> refused) {
        this.handlers = handlers;
        pools = buffers.pools();
        this.buffers = buffers;
        this.refused = refused;
        lobby = new Lobby(pools, refused);
        tunnels = new Tunnels(refused);
    }

    /** For a stand-in node that has no tenants: the port has pools of its own, and one payer for everything. */
    public ClientPort(Function<@Nullable Identity, BiConsumer<Request, Consumer<Reply>>> answers, long memoryBytes,
            Consumer<Refusal> refused) {
        this(secured -> new OnePayer(answers.apply(secured.local())),
                new ConnectionBuffers(Pools.forMemory(memoryBytes), refused), refused);
    }

    /** Serves a connection. Call it on the connection's event loop. */
    public void serve(Sockets.Secured secured) {
        Session session = new Session(secured);
        sessions.add(session);
        if (!session.versionAgreed) {
            refused.accept(Refusal.WRONG_VERSION);
        }
        session.attach(NodeConnection.MAX_REQUEST_FRAME_BYTES);
    }

    /** Closes the connections on which this end showed a key below this rank. */
    public void closeBelow(long rank) {
        sessions.stream().filter(session -> session.shownRank < rank).forEach(Session::close);
    }

    /**
     * Asks a few of those connections' clients to connect again, so that about {@code calls} calls ask all. It closes those
     * that were asked and have stayed, and returns whether any was still to be waited for. It leaves open those that have given
     * orders, which a client cannot repeat.
     */
    public synchronized boolean moveSomeBelow(long rank, int calls) {
        long now = System.nanoTime();
        List<Session> old = sessions.stream().filter(session -> session.shownRank < rank
                && !(session.gaveOrders && session.hasOverstayed(now))).toList();
        int toAsk = sessions.size() / calls + 1;
        for (Session session : old) {
            if (session.askedAt == null && toAsk-- > 0) {
                session.askedAt = now;
                session.askToRenew();
            } else if (session.hasOverstayed(now)) {
                session.close();
            }
        }
        return !old.isEmpty();
    }

    /**
     * @param onTab what it has put on its connection's tab
     * @param queued its size in the {@link ReplyQueue}, or 0 if it went round that
     */
    private record Answer(long id, Reply reply, Reservation reservation, long onTab, long queued) {}

    /** What one write to the socket holds. */
    private static final class Batch {
        final List<Reservation> reservations = new ArrayList<>();
        long onTab;
        long queued;

        void add(Reservation reservation, long bytesOnTab, long bytesQueued) {
            reservations.add(reservation);
            onTab += bytesOnTab;
            queued += bytesQueued;
        }
    }

    private final class Session extends Framed<Answer> {
        private final boolean versionAgreed;
        private final long shownRank;
        private final Handler handler;
        private final ConnectionBuffers.Tab tab;
        private final LoopShare.Valve valve;
        private final ReplyQueue<Runnable> largeReplies = new ReplyQueue<>(Runnable::run);
        private final Future<?> watchdog;
        private final AtomicLong unreservedBytes = new AtomicLong();
        private Payer owner = Payer.STRANGERS;
        private Batch encoding = new Batch();
        private int frameBytes;
        private long progressDueAt;
        private boolean stuck;
        private boolean tunnelAsked;
        private boolean tunnelHasRoom = true;
        private volatile boolean gaveOrders;
        /** Set once the client has been asked to connect again. */
        private volatile @Nullable Long askedAt;
        private volatile boolean willRenew;

        Session(Sockets.Secured secured) {
            super(secured.channel());
            versionAgreed = Protocol.CLIENT.isAgreedOn(channel);
            Identity shown = secured.local();
            shownRank = shown == null ? 0 : shown.rank();
            handler = handlers.apply(secured);
            tab = buffers.open(channel);
            valve = LoopShare.join(channel, Acceptor.sourceOf(channel));
            channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 4096, READ_BYTES));
            if (secured.remote().role() == Identity.Role.NODE) {
                // It carries every tenant's forwarded requests, so no pool that tenants fill may refuse it.
                own(Payer.OPERATORS);
            } else {
                lobby.enter(channel);
            }
            watchdog = loop().scheduleAtFixedRate(this::closeIfStuck, STALL_SECONDS, STALL_SECONDS, TimeUnit.SECONDS);
        }

        @Override
        protected void received(ByteBuffer frame) {
            if (!frame.hasRemaining() && askedAt != null) {
                willRenew = true;
            }
            if (!frame.hasRemaining() && channel.isWritable()) {
                sendEmptyFrame();
            }
            int items = 0;
            for (WireReader in = new WireReader(frame); in.hasMore() && isOpen();) {
                WireReader.require(++items <= BATCH_ITEMS, "too many requests in one frame");
                long id = in.number();
                if (!versionAgreed) {
                    // Where its first request ends is not known, so the rest of the frame goes unanswered.
                    refuseUnread(id, WRONG_VERSION);
                    break;
                }
                Request request = Envelopes.readRequest(in);
                if (request == null) {
                    refuseUnread(id, Reply.Failure.UNKNOWN_REQUEST);
                } else {
                    admit(id, request);
                }
            }
            if (items > 0) {
                tab.moved();
                if (isStranger()) {
                    lobby.heard(channel);
                }
            }
            account();
        }

        boolean hasOverstayed(long now) {
            Long since = askedAt;
            return since != null
                    && now - since >= (willRenew && !gaveOrders
                            ? TimeUnit.SECONDS.toNanos(NodeConnection.RENEWAL_SECONDS)
                            : RENEW_NANOS);
        }

        /** A tunnel's bytes are not this node's to add to. */
        void askToRenew() {
            loop().execute(() -> {
                if (!tunnelAsked) {
                    refuseUnread(Envelopes.RENEW_ID, RENEW);
                }
            });
        }

        private void refuseUnread(long id, Reply refusal) {
            answer(id, refusal, pools.open(Payer.STRANGERS), UNRESERVED_ANSWER_BYTES);
        }

        /** Refusing keeps the connection moving: its pings are still answered, and the client learns at once. */
        private void admit(long id, Request request) {
            if (request instanceof Request.Keyless || Request.Routes.KEYLESS.equals(request)) {
                Reservation nothing = pools.open(Payer.STRANGERS);
                handler.handle(request, nothing,
                        reply -> answer(id, reply, nothing, UNRESERVED_ANSWER_BYTES + Footprint.of(reply)));
                account();
                return;
            }
            if (request instanceof Request.Call call && !call.isQuery()) {
                gaveOrders = true;
            }
            Reservation reservation = pools.open(handler.requestPayer(request));
            Reply refusal = hasSlot(request) ? reservation.admit(request) : refuseConnection();
            if (refusal == null) {
                Consumer<Reply> answer = reply -> answer(id, reply, reservation, 0);
                handler.handle(request, reservation,
                        request instanceof Request.OpenTunnel ? tunnelTo(reservation.payer(), answer) : answer);
            } else {
                answer(id, refusal, reservation, UNRESERVED_ANSWER_BYTES);
            }
        }

        /** Takes the handler's answer to a {@link Request.OpenTunnel}, which is an address or a refusal. */
        private Consumer<Reply> tunnelTo(Payer payer, Consumer<Reply> answer) {
            WireReader.require(!tunnelAsked, "a second tunnel on one connection");
            tunnelAsked = true;
            return way -> loop().execute(() -> {
                if (way instanceof Reply.Result address) {
                    tunnels.open(channel, payer, new String(address.body(), StandardCharsets.UTF_8), room -> {
                        tunnelHasRoom = room;
                        account();
                    }, answer);
                } else {
                    answer.accept(way);
                }
            });
        }

        /** The first valid key on a connection pays for it. */
        private boolean hasSlot(Request request) {
            Payer payer = isStranger() ? handler.connectionPayer(request) : owner;
            if (payer.equals(owner)) {
                return true;
            }
            boolean admitted = lobby.admit(channel, payer);
            if (admitted) {
                own(payer);
            }
            return admitted;
        }

        private Reply refuseConnection() {
            return pools.get(Resource.CONNECTIONS).refusal();
        }

        private boolean isStranger() {
            return owner.kind() == Payer.Kind.STRANGERS;
        }

        private void own(Payer payer) {
            owner = payer;
            tab.transferTo(payer);
            valve.chargeTo(payer);
        }

        private void answer(long id, Reply reply, Reservation reservation, long onTab) {
            if (onTab > 0) {
                unreservedBytes.addAndGet(onTab);
            }
            long bytes = Footprint.of(reply);
            if (Footprint.isShared(reply)) {
                // Routes take no memory until they are encoded, and then there is room for one.
                Answer answer = new Answer(id, reply, reservation, onTab, ReplyQueue.WINDOW_BYTES);
                sendInTurn(reservation.payer(), answer.queued(), () -> enqueue(answer));
            } else if (bytes > LARGE_REPLY_BYTES) {
                ByteBuf frame = encodeFrame(out -> Envelopes.writeReply(id, reply, out));
                Batch batch = new Batch();
                batch.add(reservation, onTab, bytes);
                sendInTurn(reservation.payer(), bytes, () -> settle(batch, sendFrame(frame)));
            } else {
                enqueue(new Answer(id, reply, reservation, onTab, 0));
            }
        }

        /** Waits for the payer's turn on this connection, and then for its turn on the thread. */
        private void sendInTurn(Payer payer, long bytes, Runnable send) {
            largeReplies.add(payer, () -> valve.writeInTurn(payer, send), bytes);
        }

        @Override
        protected void buffering(int bytes) {
            frameBytes = bytes;
            progressDueAt = System.nanoTime() + 2 * PROGRESS_NANOS;
            account();
        }

        @Override
        protected void heard(long nanos) {
            if (frameBytes > 0 && nanos - progressDueAt >= 0 && !tunnelAsked && channel.isWritable()) {
                progressDueAt = nanos + PROGRESS_NANOS;
                sendEmptyFrame();
            }
        }

        @Override
        protected void encode(Answer answer, WireWriter out) {
            encoding.add(answer.reservation(), answer.onTab(), answer.queued());
            int start = out.size();
            if (versionAgreed) {
                Envelopes.writeReply(answer.id(), answer.reply(), out);
            } else {
                Envelopes.writeUnversionedRefusal(answer.id(), WRONG_VERSION.message(), out);
            }
            if (Footprint.isShared(answer.reply())) {
                unreservedBytes.addAndGet(out.size() - start);
                encoding.onTab += out.size() - start;
            }
        }

        @Override
        protected void written(ChannelFuture write) {
            Batch batch = encoding;
            encoding = new Batch();
            settle(batch, write);
            delayAcks();
        }

        /** Gives back what the batch holds once it has left, or never will. */
        private void settle(Batch batch, ChannelFuture write) {
            write.addListener(done -> {
                batch.reservations.forEach(Reservation::close);
                unreservedBytes.addAndGet(-batch.onTab);
                stuck = false;
                tab.moved();
                account();
                if (batch.queued > 0) {
                    largeReplies.sent(batch.queued);
                }
            });
            account();
        }

        private void account() {
            tab.hold(frameBytes + unreservedBytes.get());
            valve.listen(tunnelHasRoom && unreservedBytes.get() <= PAUSE_BYTES);
        }

        /** Unread replies hold their tenants' shares, which those tenants' other clients need. */
        private void closeIfStuck() {
            if (stuck) {
                fail(new PeerRefusedException(Refusal.STALLED, "the client does not read its replies"));
            }
            stuck = unsentBytes() > 0;
        }

        @Override
        protected void dropped(Answer answer) {
            answer.reservation().close();
        }

        @Override
        protected boolean sharesFrames() {
            return true;
        }

        @Override
        protected void closed(@Nullable Throwable cause) {
            sessions.remove(this);
            watchdog.cancel(false);
            encoding.reservations.forEach(Reservation::close);
            largeReplies.close();
            Refusal refusal = cause == null ? null : Refusal.of(cause);
            if (refusal != null) {
                refused.accept(refusal);
            }
        }
    }
}
