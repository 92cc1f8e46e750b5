package dev.hawser.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A bounded set of connections, in which the one that has been quiet longest is closed to make way. Thread-safe. */
final class Seats {
    private final long capacity;
    private final Consumer<Refusal> refused;
    private final Set<Channel> seated = new LinkedHashSet<>();

    Seats(long capacity, Consumer<Refusal> refused) {
        this.capacity = capacity;
        this.refused = refused;
    }

    void enter(Channel channel) {
        Channel evicted = null;
        synchronized (this) {
            if (seated.size() >= capacity) {
                evicted = seated.iterator().next();
                seated.remove(evicted);
            }
            seated.add(channel);
        }
        channel.closeFuture().addListener(closed -> leave(channel));
        if (evicted != null) {
            refused.accept(Refusal.TOO_MANY_CONNECTIONS);
            evicted.close();
        }
    }

    synchronized void heard(Channel channel) {
        if (seated.remove(channel)) {
            seated.add(channel);
        }
    }

    synchronized void leave(Channel channel) {
        seated.remove(channel);
    }
}
