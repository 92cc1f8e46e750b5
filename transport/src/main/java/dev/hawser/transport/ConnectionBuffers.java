package dev.hawser.transport;

import dev.hawser.pools.Payer;
import dev.hawser.pools.Pool;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Charges connections, on both ports, for {@link Resource#BUFFERS}. Such bytes belong to no request that could be
 * refused, so room is made by closing a connection: of the payer that holds most, the one that has been still longest.
 */
public final class ConnectionBuffers {
    /** Comes with a connection's slot, so that small requests never touch the pool. */
    private static final int FREE_BYTES = 16 << 10;

    private final Pools pools;
    private final Pool pool;
    private final Consumer<Refusal> refused;
    private final Set<Tab> holding = new HashSet<>();

    public ConnectionBuffers(Pools pools, Consumer<Refusal> refused) {
        this.pools = pools;
        this.refused = refused;
        pool = pools.get(Resource.BUFFERS);
    }

    public Pools pools() {
        return pools;
    }

    /** Opens a connection's tab, as a stranger's. It is settled when the connection closes. */
    public Tab open(Channel channel) {
        Tab tab = new Tab(channel);
        channel.closeFuture().addListener(closed -> tab.settle());
        return tab;
    }

    private synchronized Tab stalest(Tab asking) {
        Tab found = asking;
        long most = pool.heldBy(asking.reservation.payer());
        for (Tab tab : holding) {
            long held = pool.heldBy(tab.reservation.payer());
            if (held > most || (held == most && tab.movedNanos - found.movedNanos < 0)) {
                found = tab;
                most = held;
            }
        }
        return found;
    }

    /** One connection's buffers. Call it on the connection's event loop. */
    public final class Tab {
        private final Channel channel;
        private volatile Reservation reservation = pools.open(Payer.STRANGERS);
        private volatile long movedNanos;
        private volatile boolean settled;
        private long charged;

        private Tab(Channel channel) {
            this.channel = channel;
        }

        /** The connection holds, or is about to hold, this much. If there is no room, it or another is closed. */
        public void hold(long bytes) {
            charge(bytes <= FREE_BYTES ? 0 : (bytes - 1) / FREE_BYTES * FREE_BYTES);
        }

        /** The connection has finished a frame, or its caller has taken a reply. */
        void moved() {
            if (charged > 0) {
                movedNanos = System.nanoTime();
            }
        }

        public void transferTo(Payer payer) {
            long bytes = charged;
            charge(0);
            reservation = pools.open(payer);
            charge(bytes);
        }

        private void charge(long bytes) {
            if (bytes == charged) {
                return;
            }
            if (charged == 0) {
                movedNanos = System.nanoTime();
            }
            charged = bytes;
            while (!resize(bytes)) {
                Tab victim = stalest(this);
                victim.settle();
                refused.accept(Refusal.STALLED);
                victim.channel.close();
            }
        }

        private boolean resize(long bytes) {
            synchronized (ConnectionBuffers.this) {
                long kept = settled ? 0 : bytes;
                if (!reservation.resize(Resource.BUFFERS, kept)) {
                    return false;
                }
                if (kept > 0) {
                    holding.add(this);
                } else {
                    holding.remove(this);
                }
                return true;
            }
        }

        private void settle() {
            settled = true;
            resize(0);
        }
    }
}
