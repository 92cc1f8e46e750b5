package dev.hawser.node.runtime;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Times requests, and logs the slow ones. A stall makes thousands slow at once, so only a few lines go out each second. */
public final class SlowRequests {
    private static final int LINES_A_SECOND = 5;
    private static final int LONGEST_NAME = 1024;
    /** Of W3C Trace Context. Nothing else of a header or of metadata is logged, since either may be personal. */
    private static final Pattern TRACEPARENT = Pattern
            .compile("\\b[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}\\b");

    private final long slowNanos;
    private final LongSupplier nanos;
    private final Consumer<String> log;
    private long secondBegan;
    private int lines;
    private long leftOut;

    public SlowRequests(Duration slow, LongSupplier nanos, Consumer<String> log) {
        slowNanos = slow.toNanos();
        this.nanos = nanos;
        this.log = log;
        secondBegan = nanos.getAsLong();
    }

    /** Times an append or a read from now. Only a success counts in {@code latencies}. */
    public Consumer<Reply> time(Request request, Latencies latencies, Consumer<Reply> answered) {
        long began = nanos.getAsLong();
        return reply -> {
            long took = nanos.getAsLong() - began;
            if (!(reply instanceof Reply.Failure)) {
                latencies.record(took);
            }
            answered.accept(reply);
            if (took >= slowNanos) {
                log(took, request, reply);
            }
        };
    }

    /** Apart, since the first use of a lambda discards the compiled code around it, which would be that of every answer. */
    private void log(long took, Request request, Reply reply) {
        log(took, () -> describe(request, reply));
    }

    public long now() {
        return nanos.getAsLong();
    }

    /** For an HTTPS request that began at that value of {@link #now()}, and has just been answered. */
    public void answered(long began, List<String> path, int status, @Nullable String traceparent) {
        long took = nanos.getAsLong() - began;
        if (took >= slowNanos) {
            log(took, () -> "https path=" + quote("/" + String.join("/", path)) + " outcome=" + status
                    + trace(traceparent));
        }
    }

    private synchronized void log(long took, Supplier<String> what) {
        long now = nanos.getAsLong();
        if (now - secondBegan >= TimeUnit.SECONDS.toNanos(1)) {
            secondBegan = now;
            lines = 0;
        }
        if (lines == LINES_A_SECOND) {
            leftOut++;
            return;
        }
        lines++;
        log.accept("slow request: ms=" + TimeUnit.NANOSECONDS.toMillis(took) + " call=" + what.get()
                + (leftOut == 0 ? "" : " unlogged=" + leftOut));
        leftOut = 0;
    }

    private static String describe(Request request, Reply reply) {
        String outcome = " outcome=" + (reply instanceof Reply.Failure failure ? failure.code().code() : "ok");
        return switch (request) {
            case Request.Append append -> "append" + names(append.tenant(), append.stream()) + outcome
                    + trace(append.events().stream().findFirst().map(Event::metadataText).orElse(null));
            case Request.Batch batch ->
                "batch tenant=" + quote(batch.tenant()) + " appends=" + batch.appends().size() + outcome;
            case Request.Atomic atomic ->
                "atomic tenant=" + quote(atomic.tenant()) + " streams=" + atomic.appends().size() + outcome;
            case Request.Read read -> "read" + names(read.tenant(), read.stream()) + outcome;
            default -> request.getClass().getSimpleName() + outcome;
        };
    }

    private static String names(String tenant, String stream) {
        return " tenant=" + quote(tenant) + " stream=" + quote(stream);
    }

    private static String quote(String name) {
        return '"'
                + name.substring(0, Math.min(name.length(), LONGEST_NAME)).replace("\\", "\\\\").replace("\"", "\\\"")
                + '"';
    }

    private static String trace(@Nullable String text) {
        Matcher found = TRACEPARENT.matcher(text == null ? "" : text);
        return found.find() ? " traceparent=" + found.group() : "";
    }
}
