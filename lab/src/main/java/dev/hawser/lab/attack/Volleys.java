package dev.hawser.lab.attack;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * When an attacker sends, and to which addresses: {@code RATE ZERO SECONDS COUNT [LOOPBACK_PORT]...} From the Unix time ZERO, a
 * quiet spell and a volley, each of SECONDS, follow one another COUNT times.
 */
record Volleys(long rate, long zero, long seconds, int count, List<String> targets) {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long BURST_NANOS = 1_000_000;

    /** One thread's sending during one volley. */
    interface Sender extends AutoCloseable {
        /** Returns whether something was sent. */
        boolean send();

        @Override
        void close();
    }

    static Volleys parse(List<String> args) {
        return new Volleys(Long.parseLong(args.get(0)), Long.parseLong(args.get(1)), Long.parseLong(args.get(2)),
                Integer.parseInt(args.get(3)), args.stream().skip(4).map(port -> "127.0.0.1:" + port).toList());
    }

    Volleys at(List<String> addresses) {
        return new Volleys(rate, zero, seconds, count, addresses);
    }

    /** Sends with a thread for each target, and returns how much was sent. */
    long fire(Function<String, Sender> senderTo) throws InterruptedException {
        try (var threads = Executors.newFixedThreadPool(targets.size())) {
            return threads
                    .invokeAll(targets.stream().<Callable<Long>>map(target -> () -> fire(target, senderTo)).toList())
                    .stream().mapToLong(Future::resultNow).sum();
        }
    }

    private long fire(String target, Function<String, Sender> senderTo) {
        long zeroNanos = System.nanoTime() + (zero * 1000 - System.currentTimeMillis()) * 1_000_000;
        long sent = 0;
        for (int volley = 0; volley < count; volley++) {
            long start = zeroNanos + (2 * volley + 1) * seconds * SECOND_NANOS;
            long end = start + seconds * SECOND_NANOS;
            await(start);
            try (Sender sender = senderTo.apply(target)) {
                for (long due = start; due < end
                        && System.nanoTime() < end; due += targets.size() * SECOND_NANOS / rate) {
                    await(due);
                    sent += sender.send() ? 1 : 0;
                }
            }
        }
        return sent;
    }

    private static void await(long due) {
        while (due > System.nanoTime()) {
            LockSupport.parkNanos(BURST_NANOS);
        }
    }
}
