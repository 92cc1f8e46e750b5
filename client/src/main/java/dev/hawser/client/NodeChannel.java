package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.Refusal;
import io.netty.util.collection.LongObjectHashMap;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread's connection to one node, opened when first needed. It judges the node's health for every shard at
 * once: a node that refuses, hangs up or leaves pings unanswered is avoided until it is heard from again.
 */
final class NodeChannel implements NodeConnection.Listener {
    /** Told what became of calls. */
    interface Observer {
        /** Whether the node may be sent the call. If not, the observer has taken the call back. */
        boolean maySend(NodeChannel channel, Identity node, PendingCall call);

        void replied(NodeChannel channel, Identity node, PendingCall call, Reply reply);

        /** The call was sent, and no answer will come. */
        void lost(NodeChannel channel, PendingCall call);

        /** The call was sent, and the node has gone quiet. An answer may still come. */
        void overdue(NodeChannel channel, PendingCall call);

        /** The call was not sent, and needs a new route. */
        void unsent(NodeChannel channel, PendingCall call);
    }

    interface Dialler {
        CompletableFuture<Io.Connection> dial(NodeChannel channel);
    }

    static final int GIVE_UP_MILLIS = 5000;
    private static final int PING_MILLIS = 100;
    private static final int PING_AGAIN_MILLIS = 400;
    private static final int SILENT_MILLIS = 350;
    /** How much longer a connection may be quiet while the node answers on others. */
    private static final int EXCUSED_MILLIS = 700;
    /** A longer silence was an outage, and says nothing about how slow the node is. */
    private static final int LONGEST_LATENESS_MILLIS = 1500;
    /** Lateness is forgotten this many times more slowly than time passes. */
    private static final int LATENESS_MEMORY = 16;
    /** The longest that any node is waited for in silence, however slow it has been. */
    private static final int LONG_SILENCE_MILLIS = SILENT_MILLIS + 2 * (LONGEST_LATENESS_MILLIS - 2 * PING_MILLIS);
    private static final int DELIVERING_MILLIS = 100;
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** A failed handshake costs both ends far more than a refused connection, and is slower to mend. */
    private static final long REDIAL_REFUSED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int AVERAGED_READS = 16;
    /** Added to the times of reads, so that a difference in distance alone does not crowd the nearest node. */
    private static final long NEAR_NANOS = 1_000_000;
    private static final double LEAST_SHARE = 0.1;
    private static final int CONGESTED_BYTES = 8 << 20;

    final String address;
    final AppendBacklog appends;
    final HedgeBudget appendHedges;
    final HedgeBudget readHedges;
    final Distance distance;
    private final Dialler dialler;
    private final Passes passes;
    private final LastAnswer lastAnswer;
    private final Observer observer;
    private final Io io;
    private final List<PendingCall> awaitingConnection = new ArrayList<>();
    private LongObjectHashMap<PendingCall> unanswered = new LongObjectHashMap<>();
    private int node;
    private @Nullable CompletableFuture<Io.Connection> dialling;
    private Io.@Nullable Connection connection;
    /** What is wrong with the node, or null if it is thought healthy. */
    private @Nullable String trouble;
    private boolean everFailed;
    private long failedAt;
    /** Why the last attempt to connect failed, if that was more than the network's fault. */
    private @Nullable Refusal refusal;
    private long redialAt;
    private long heardAt;
    private long lateUntil;
    private int quietMillis;
    private int inFrameMillis;
    private int nextPingMillis;
    private int unansweredReads;
    /** The id of the last read that was overdue here, until the node answers it; otherwise 0. */
    private long overdueRead;
    private long overdueAt;
    private long usualReadNanos;

    /** {@code node} is 0 for a seed, whose id is learnt from its certificate. */
    NodeChannel(int node, String address, Dialler dialler, Passes passes, LastAnswer lastAnswer, Observer observer,
            Io io) {
        this.node = node;
        this.address = address;
        this.dialler = dialler;
        this.passes = passes;
        this.lastAnswer = lastAnswer;
        this.observer = observer;
        this.io = io;
        redialAt = io.nanos();
        lateUntil = redialAt;
        appends = new AppendBacklog(redialAt);
        appendHedges = new HedgeBudget(redialAt);
        readHedges = new HedgeBudget(redialAt);
        distance = new Distance(redialAt);
    }

    int node() {
        return node;
    }

    boolean isOpen() {
        return connection != null && trouble == null;
    }

    boolean inTrouble() {
        return trouble != null;
    }

    /** Whether it is connected, and gets no answer. */
    boolean isSilent() {
        return connection != null && trouble != null;
    }

    boolean isLongSilent() {
        return quietMillis >= LONG_SILENCE_MILLIS;
    }

    /** Whether replies have lately been arriving without a break. */
    boolean isDelivering() {
        return inFrameMillis == DELIVERING_MILLIS && trouble == null;
    }

    boolean isUploading() {
        return connection != null && connection.isUploading();
    }

    /** Whether it has no connection, and is not making one. */
    boolean hasEnded() {
        return connection == null && dialling == null;
    }

    boolean isIdle() {
        return unanswered.isEmpty() && awaitingConnection.isEmpty();
    }

    /** Whether calls should go here. Asking about a failed node is what makes the channel probe it again. */
    boolean usable() {
        if (trouble != null && connection != null) {
            heard(connection);
        } else if (trouble != null && dialling == null && io.nanos() - redialAt >= 0
                && (!everFailed || lastAnswer.mayRedial(failedAt, REDIAL_NANOS, io.nanos()))) {
            dial();
        }
        return trouble == null;
    }

    /** Whether the node is taking bytes too slowly for more to be queued. */
    boolean congested() {
        return connection != null && connection.unsentBytes() > CONGESTED_BYTES;
    }

    /** Whether an attempt to connect has failed since {@code time}, with none succeeding after it. */
    boolean failedSince(long time) {
        return connection == null && everFailed && failedAt - time >= 0;
    }

    /** Whether another node than this channel's was at its address when it last tried to connect. */
    boolean metAnother() {
        return refusal == Refusal.WRONG_NODE;
    }

    /** Whether the last attempt to connect showed a fault of the profile, which waiting will not mend. */
    boolean metAStranger() {
        return refusal == Refusal.UNTRUSTED || refusal == Refusal.WRONG_CLUSTER || refusal == Refusal.WRONG_VERSION;
    }

    Reply.Failure setback() {
        return Reply.Failure.of(ErrorCode.UNAVAILABLE, this + " " + (trouble == null ? "is slow to answer" : trouble));
    }

    void send(PendingCall call) {
        Io.Connection open = connection;
        if (open == null || !open.isOpen()) {
            awaitingConnection.add(call);
            if (open == null) {
                dial();
            }
            return;
        }
        // Asking can release an earlier attempt's answer that waited for the same lease.
        if (!observer.maySend(this, open.node(), call) || call.done || call.lastWord != null) {
            return;
        }
        call.active = this;
        call.lastNode = node;
        call.sentAt = io.nanos();
        call.waitIn(appends, call.sentAt);
        if (!call.resume(this)) {
            call.attempts++;
            unanswered.put(call.id, call);
            unansweredReads += call.request instanceof Request.Read ? 1 : 0;
            Request signed = call.outgoing instanceof Request.Erase erase
                    ? Passes.sign(erase, open.node().cluster(), io.wallMillis())
                    : call.outgoing;
            open.send(call.id, signed, passes.toShow(call.request.key(), open.node()));
        }
    }

    void forget(PendingCall call) {
        take(call.id);
    }

    private @Nullable PendingCall take(long id) {
        PendingCall call = unanswered.remove(id);
        unansweredReads -= call != null && call.request instanceof Request.Read ? 1 : 0;
        return call;
    }

    /** Once another node has answered the read, this one would look idle again, however far behind it is. */
    void readWasOverdue(PendingCall call) {
        overdueRead = call.id;
        overdueAt = io.nanos();
    }

    /** Takes the time of a short token read, which is mostly its wait for the node's cores. */
    void readTook(long nanos) {
        usualReadNanos += (nanos - usualReadNanos) / AVERAGED_READS;
    }

    /**
     * The chance that a read which drew this node stays, and does not go to the other. A node that usually takes twice as
     * long keeps a quarter. It always keeps some, or nobody would notice that it has recovered.
     */
    double shareOfReadsBeside(NodeChannel other) {
        if (readBacklog() != other.readBacklog()) {
            return readBacklog() < other.readBacklog() ? 1 : 0;
        }
        double ratio = (double) (other.usualReadNanos + NEAR_NANOS) / (usualReadNanos + NEAR_NANOS);
        return Math.min(1, Math.max(LEAST_SHARE, ratio * ratio));
    }

    /** How long a short read is likely to take here, or {@link Long#MAX_VALUE} if the node is failing or behind. */
    long likelyReadNanos(long now) {
        return trouble != null || readBacklog() == Integer.MAX_VALUE
                ? Long.MAX_VALUE
                : Math.max(usualReadNanos, distance.nanos(now));
    }

    /** How poor a choice the node is for a read; 0 is best. */
    private int readBacklog() {
        return overdueRead != 0 && io.nanos() - overdueAt < SHUN_NANOS ? Integer.MAX_VALUE : unansweredReads;
    }

    /** Silence is counted in ticks, not by the clock, so that a pause of this process is not blamed on the node. */
    void tick(int millis) {
        Io.Connection open = connection;
        inFrameMillis = open != null && open.isInFrame() ? Math.min(DELIVERING_MILLIS, inFrameMillis + millis) : 0;
        if (open == null ? dialling == null : (heard(open) || (unanswered.isEmpty() && trouble == null))) {
            quietMillis = 0;
            return;
        }
        nextPingMillis = quietMillis == 0 ? PING_MILLIS : nextPingMillis;
        quietMillis += millis;
        long silentMillis = open == null
                ? quietMillis
                : Math.max(Math.min(quietMillis, lastAnswer.millisAgo(io.nanos())), quietMillis - EXCUSED_MILLIS);
        if (open != null && quietMillis >= nextPingMillis && (silentMillis >= PING_MILLIS || trouble != null)) {
            nextPingMillis = quietMillis + PING_AGAIN_MILLIS;
            open.ping();
        }
        if (quietMillis >= GIVE_UP_MILLIS) {
            close("has not answered for " + GIVE_UP_MILLIS + " ms");
        } else if (silentMillis >= patienceMillis(open != null) && trouble == null) {
            if (open != null && lastAnswer.millisAgo(io.nanos()) >= SILENT_MILLIS) {
                lastAnswer.foundSilent();
            }
            trouble = "is not answering";
            rerouteAwaiting();
            List.copyOf(unanswered.values()).forEach(call -> observer.overdue(this, call));
        }
    }

    private long patienceMillis(boolean connected) {
        return connected && lastAnswer.wasFoundSilent() ? PING_MILLIS : SILENT_MILLIS + slackMillis();
    }

    /**
     * How much longer to wait for a node that has lately been slow even to answer a ping. Leaving it would add copies of
     * requests, and new connections, to a cluster that is short of time.
     */
    long slackMillis() {
        return 2 * TimeUnit.NANOSECONDS.toMillis(Math.max(0, lateUntil - io.nanos())) / LATENESS_MEMORY;
    }

    void closeIfBelow(long keyFloor) {
        if (connection != null && connection.oldest().rank() < keyFloor) {
            close("shows a retired key");
        }
    }

    void close(String why) {
        trouble = why;
        if (connection != null) {
            connection.close();
        } else if (dialling != null) {
            dialling.completeExceptionally(new IOException("it " + why));
        }
    }

    @Override
    public void replied(long id, Reply reply) {
        lastAnswer.note(io.nanos());
        if (id == overdueRead) {
            overdueRead = 0;
        }
        PendingCall call = take(id);
        if (call != null) {
            boolean read = reply instanceof Reply.Page && Hedges.isShortTokenRead(call);
            if (equals(call.active) && (read || call.probe)) {
                long now = io.nanos();
                distance.answered(now - call.sentAt, now);
                if (read) {
                    readTook(now - call.sentAt);
                }
            }
            observer.replied(this, Objects.requireNonNull(connection).oldest(), call, reply);
        }
    }

    @Override
    public void closed(@Nullable Throwable cause) {
        connection = null;
        if (trouble == null) {
            trouble = cause == null ? "closed the connection" : "lost its connection: " + describe(cause);
        }
        List<PendingCall> calls = List.copyOf(unanswered.values());
        unansweredReads = 0;
        unanswered = new LongObjectHashMap<>();
        calls.forEach(call -> observer.lost(this, call));
        rerouteAwaiting();
    }

    private boolean heard(Io.Connection open) {
        if (open.heardNanos() == heardAt || !open.isOpen()) {
            return false;
        }
        heardAt = open.heardNanos();
        if (quietMillis > 2 * PING_MILLIS && quietMillis <= LONGEST_LATENESS_MILLIS) {
            long until = io.nanos()
                    + TimeUnit.MILLISECONDS.toNanos((long) LATENESS_MEMORY * (quietMillis - 2 * PING_MILLIS));
            lateUntil = until - lateUntil > 0 ? until : lateUntil;
        }
        if (trouble != null) {
            lastAnswer.note(io.nanos());
        }
        quietMillis = 0;
        trouble = null;
        return true;
    }

    void dial() {
        if (dialling == null) {
            quietMillis = 0;
            dialling = dialler.dial(this);
            dialling.whenComplete((opened, failure) -> {
                // Success comes on the loop, before anything is read. Failure can come on any thread, or at once.
                if (failure == null) {
                    opened(opened);
                } else {
                    io.execute(() -> failed(failure));
                }
            });
        }
    }

    private void opened(Io.Connection opened) {
        dialling = null;
        connection = opened;
        node = opened.node().node();
        trouble = null;
        refusal = null;
        quietMillis = 0;
        lastAnswer.note(io.nanos());
        redialAt = io.nanos() + REDIAL_NANOS;
        List<PendingCall> calls = takeAwaiting();
        calls.stream().filter(call -> !call.done).forEach(this::send);
    }

    private void failed(Throwable failure) {
        dialling = null;
        trouble = "cannot be reached: " + describe(failure);
        everFailed = true;
        failedAt = io.nanos();
        refusal = Refusal.of(failure);
        redialAt = failedAt + (refusal == null ? REDIAL_NANOS : REDIAL_REFUSED_NANOS);
        rerouteAwaiting();
    }

    private void rerouteAwaiting() {
        takeAwaiting().forEach(call -> observer.unsent(this, call));
    }

    private List<PendingCall> takeAwaiting() {
        List<PendingCall> calls = List.copyOf(awaitingConnection);
        awaitingConnection.clear();
        return calls;
    }

    private static String describe(Throwable failure) {
        if (failure instanceof ClosedChannelException) {
            return "it closed the connection";
        }
        // Netty wraps the system's message in the call's name, its error number and the address again.
        return failure.getMessage() == null
                ? failure.getClass().getSimpleName()
                : failure.getMessage().replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ([^:]+).*", "$1");
    }

    @Override
    public String toString() {
        return node == 0 ? "the node at " + address : "node " + node + " at " + address;
    }
}
