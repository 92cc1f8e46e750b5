package dev.hawser.transport;

import dev.hawser.pools.Payer;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A bounded set of connections. To make way, the payer that holds the most loses the one that has been quiet longest.
 * Thread-safe.
 */
final class Seats {
    private final long capacity;
    private final Consumer<Refusal> refused;
    private final Map<Channel, Payer> seated = new LinkedHashMap<>();
    private final Map<Payer, Integer> held = new HashMap<>();

    Seats(long capacity, Consumer<Refusal> refused) {
        this.capacity = capacity;
        this.refused = refused;
    }

    void enter(Channel channel, Payer payer) {
        Channel evicted = null;
        synchronized (this) {
            leave(channel);
            seated.put(channel, payer);
            held.merge(payer, 1, Integer::sum);
            if (seated.size() > capacity) {
                int most = Collections.max(held.values());
                evicted = seated.entrySet().stream().filter(seat -> held.getOrDefault(seat.getValue(), 0) == most)
                        .findFirst().orElseThrow().getKey();
                leave(evicted);
            }
        }
        channel.closeFuture().addListener(closed -> leave(channel));
        if (evicted != null) {
            refused.accept(Refusal.TOO_MANY_CONNECTIONS);
            evicted.close();
        }
    }

    synchronized void heard(Channel channel) {
        Payer payer = seated.remove(channel);
        if (payer != null) {
            seated.put(channel, payer);
        }
    }

    synchronized void leave(Channel channel) {
        Payer payer = seated.remove(channel);
        if (payer != null) {
            held.computeIfPresent(payer, (owner, count) -> count == 1 ? null : count - 1);
        }
    }
}
