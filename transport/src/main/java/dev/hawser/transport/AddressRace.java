package dev.hawser.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tries a name's addresses in turn until one gives a connection that is wanted. The next starts as soon as one fails,
 * or when it has kept silent for a moment, as RFC 8305 advises. It runs on one event loop.
 */
final class AddressRace {
    private static final int HEAD_START_MILLIS = 200;

    /** Starts one attempt, which calls {@code failed} if it comes to nothing. */
    interface Attempt {
        Channel start(InetSocketAddress address, Consumer<Throwable> failed);
    }

    private final EventLoop loop;
    private final Iterator<InetSocketAddress> untried;
    private final Attempt attempt;
    private final CompletableFuture<?> result;
    private final Set<Channel> running = new HashSet<>();

    /** An attempt that succeeds completes {@code result}. It fails here once all have failed. */
    AddressRace(EventLoop loop, List<InetSocketAddress> addresses, Attempt attempt, CompletableFuture<?> result) {
        this.loop = loop;
        this.untried = addresses.iterator();
        this.attempt = attempt;
        this.result = result;
    }

    void startNext() {
        if (result.isDone() || !untried.hasNext()) {
            return;
        }
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        Channel channel = attempt.start(untried.next(), failure::complete);
        running.add(channel);
        if (untried.hasNext()) {
            loop.schedule(this::startNext, HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
        }
        failure.thenAccept(cause -> {
            running.remove(channel);
            startNext();
            if (running.isEmpty()) {
                result.completeExceptionally(cause);
            }
        });
    }

    /** Closes every attempt but the one that won, if any did. */
    void closeAllBut(@Nullable Channel winner) {
        List.copyOf(running).stream().filter(channel -> !channel.equals(winner)).forEach(Channel::close);
    }
}
