package dev.hawser.transport;

import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import io.netty.channel.Channel;
import java.util.function.Consumer;

/**
 * Where one port's connections stay until they show a valid key, and so have someone to pay for them. A new one always
 * gets in, however many connections tenants hold: the one that has been quiet longest makes way. Thread-safe.
 */
public final class Lobby {
    private static final int PART_OF_CONNECTIONS = 2;

    private final Pools pools;
    private final Seats waiting;

    public Lobby(Pools pools, Consumer<Refusal> refused) {
        this.pools = pools;
        waiting = new Seats(pools.get(Resource.CONNECTIONS).capacity() / PART_OF_CONNECTIONS, refused);
    }

    public void enter(Channel channel) {
        waiting.enter(channel, Payer.STRANGERS);
    }

    /** The connection is in use, although it shows no key. */
    void heard(Channel channel) {
        waiting.heard(channel);
    }

    /** Charges a connection to a payer until it closes. Past the payer's share it stays here, and this is false. */
    public boolean admit(Channel channel, Payer payer) {
        Reservation slot = pools.open(payer);
        if (!slot.add(Resource.CONNECTIONS, 1)) {
            return false;
        }
        waiting.leave(channel);
        channel.closeFuture().addListener(closed -> slot.close());
        return true;
    }
}
