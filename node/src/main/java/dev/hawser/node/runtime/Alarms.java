package dev.hawser.node.runtime;

import dev.hawser.transport.Protocol;
import java.net.SocketAddress;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** What an operator should know about one node. Each message goes to standard error at most once a minute. */
public final class Alarms {
    private static final int KEPT = 32;
    private static final long REPEAT_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long ACTIVE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final int node;
    private long oldClientLoggedAt = System.nanoTime() - REPEAT_NANOS;
    private long raised;
    private final LinkedHashMap<String, Long> loggedAt = new LinkedHashMap<>();

    public Alarms(int node) {
        this.node = node;
    }

    public synchronized void raise(String message) {
        raised++;
        Long last = loggedAt.get(message);
        long now = System.nanoTime();
        if (last == null || now - last > REPEAT_NANOS) {
            loggedAt.putLast(message, now);
            if (loggedAt.size() > KEPT) {
                loggedAt.pollFirstEntry();
            }
            log("ALARM " + message);
        }
    }

    public synchronized long raised() {
        return raised;
    }

    /** Withdraws an alarm whose cause has been mended. */
    public synchronized void clear(String message) {
        loggedAt.remove(message);
    }

    /** The alarms of the last five minutes, oldest first. */
    public synchronized List<String> recent() {
        long now = System.nanoTime();
        return loggedAt.entrySet().stream().filter(alarm -> now - alarm.getValue() < ACTIVE_NANOS)
                .map(Map.Entry::getKey).toList();
    }

    /** Only logged, so that one tenant's old program does not make the cluster unhealthy. */
    public synchronized void refusedOldClient(SocketAddress from) {
        if (System.nanoTime() - oldClientLoggedAt >= REPEAT_NANOS) {
            oldClientLoggedAt = System.nanoTime();
            log("the client at " + from + " is refused: it " + Protocol.CLIENT.mismatch());
        }
    }

    /** Writes one line to the node's log. */
    public void log(String message) {
        System.err.println(Instant.now() + " node " + node + ": " + message.replaceAll("\\p{Cc}", "?"));
    }
}
