package dev.hawser.node.http;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Shares connections and buffer memory so that callers without a key cannot crowd out those with one. */
final class Admission {
    private final HttpLimits limits;
    private final Set<Channel> open = new HashSet<>();
    /** Connections that have not yet shown a valid key, oldest first. */
    private final LinkedHashSet<Channel> strangers = new LinkedHashSet<>();
    private final AtomicLong buffered = new AtomicLong();

    Admission(HttpLimits limits) {
        this.limits = limits;
    }

    /** When full, makes room by closing the oldest stranger. Returns false if there is none. */
    boolean admit(Channel channel) {
        Channel evicted = null;
        synchronized (this) {
            if (open.size() >= limits.connections()) {
                if (strangers.isEmpty()) {
                    return false;
                }
                evicted = strangers.removeFirst();
                open.remove(evicted);
            }
            open.add(channel);
            strangers.add(channel);
        }
        channel.closeFuture().addListener(closed -> forget(channel));
        if (evicted != null) {
            var _ = evicted.close();
        }
        return true;
    }

    synchronized void recognise(Channel channel) {
        strangers.remove(channel);
    }

    synchronized int connections() {
        return open.size();
    }

    synchronized List<Channel> channels() {
        return List.copyOf(open);
    }

    /** Strangers get memory only while three quarters of it are free. */
    boolean reserve(long bytes, boolean known) {
        if (buffered.addAndGet(bytes) <= (known ? limits.bufferedBytes() : limits.bufferedBytes() / 4)) {
            return true;
        }
        release(bytes);
        return false;
    }

    void release(long bytes) {
        buffered.addAndGet(-bytes);
    }

    long bufferedBytes() {
        return buffered.get();
    }

    private synchronized void forget(Channel channel) {
        open.remove(channel);
        strangers.remove(channel);
    }
}
