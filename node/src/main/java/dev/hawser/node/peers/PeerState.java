package dev.hawser.node.peers;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a node knows of its links to one peer. Only the heartbeat thread touches it, apart from {@link #data}. */
final class PeerState {
    private static final int REMEMBERED_BOOTS = 8;
    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long LAST_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Then it is heard again, in case both copies of the directory were only behind. */
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(20);

    final int node;
    volatile @Nullable Link data;
    @Nullable
    Link heartbeat;
    /** Whether that link has brought a heartbeat. The first takes a round trip, as a step of the handshake does. */
    boolean pulsing;

    /** Where to dial, if this node wants the links; otherwise they last while the peer wants them. */
    @Nullable
    String address;
    /** Whether the last dial was for a hint at another address. */
    boolean triedHint;
    boolean wantedByPeer;
    long highestSerial;
    /** As its {@link Hello} gave it. */
    int newestLevel;
    /** A connection is being made; {@link #attempt} is that connection once it is authenticated. */
    boolean dialling;
    @Nullable
    Link attempt;

    // Counted in ticks, not time, so that a pause of this process is not blamed on the peer.
    int missingTicks;
    int silentTicks;
    int unwantedTicks;
    int stalledTicks;
    /** The peer says that it has sent data frames which have not arrived. */
    boolean framesOwed;
    long dataHeardNanos;

    private long boot;
    private final Deque<Long> earlierBoots = new ArrayDeque<>();
    private long backoffNanos;
    private long failedAt;
    private long shunnedUntil = System.nanoTime();

    PeerState(int node) {
        this.node = node;
    }

    @Nullable
    Link link(PeerChannel peerChannel) {
        return peerChannel == PeerChannel.DATA ? data : heartbeat;
    }

    void set(PeerChannel peerChannel, @Nullable Link link) {
        if (peerChannel == PeerChannel.DATA) {
            data = link;
        } else {
            heartbeat = link;
            pulsing = false;
        }
        missingTicks = 0;
        silentTicks = 0;
        stalledTicks = 0;
        framesOwed = false;
    }

    boolean isBoot(long other) {
        return boot == other;
    }

    /** A process that was replaced cannot have exited if it connects again while its successor is still linked. */
    boolean isTwin(long other) {
        return boot != other && data != null && earlierBoots.contains(other);
    }

    /** Refuses the process that is linked now. */
    void shun(long now) {
        shunnedUntil = now + SHUN_NANOS;
    }

    boolean isShunned(long other, long now) {
        return boot == other && now - shunnedUntil < 0;
    }

    void rebooted(long next) {
        shunnedUntil -= SHUN_NANOS;
        earlierBoots.addFirst(boot);
        if (earlierBoots.size() > REMEMBERED_BOOTS) {
            earlierBoots.removeLast();
        }
        boot = next;
    }

    boolean mayDial(long now) {
        return !dialling && (backoffNanos == 0 || now - failedAt >= backoffNanos);
    }

    void dialEnded(boolean succeeded, long now) {
        dialling = false;
        attempt = null;
        failedAt = now;
        backoffNanos = succeeded ? 0 : Math.clamp(2 * backoffNanos, FIRST_BACKOFF_NANOS, LAST_BACKOFF_NANOS);
    }
}
