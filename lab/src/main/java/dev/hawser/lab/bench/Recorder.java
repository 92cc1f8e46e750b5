package dev.hawser.lab.bench;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.records.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts what happens to requests. Times are nanoseconds from the end of the warm-up. Thread-safe. */
final class Recorder {
    static final long SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final int EXAMPLES = 10;

    private final List<Latencies> appends;
    private final List<Latencies> usage;
    private final List<Latencies> reads;
    private final List<Latencies> deliveries;
    private final Latencies scans = new Latencies();
    private final Latencies refusals = new Latencies();
    private final Map<String, LongAdder> failures = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> readFailures = new ConcurrentHashMap<>();
    private final LongAdder duplicates = new LongAdder();
    private final AtomicLong lastAcknowledged = new AtomicLong();
    private final List<String> wrongExamples = new ArrayList<>();
    private final long durationNanos;
    private long wrong;

    Recorder(long durationNanos) {
        this.durationNanos = durationNanos;
        long seconds = Math.ceilDiv(durationNanos, SECOND);
        appends = Stream.generate(Latencies::new).limit(seconds).toList();
        usage = Stream.generate(Latencies::new).limit(seconds).toList();
        deliveries = Stream.generate(Latencies::new).limit(seconds).toList();
        reads = Stream.generate(Latencies::new).limit(seconds).toList();
    }

    void append(long due, long now, Reply reply) {
        append(due, now, reply, false);
    }

    void append(long due, long now, Reply reply, boolean ofUsage) {
        if (due < 0) {
            return;
        }
        Latencies second = (ofUsage ? usage : appends).get((int) (due / SECOND));
        if (reply instanceof Reply.Failure failure) {
            count(failures, failure);
            // A conflict is the right answer, and takes as much proof as a success.
            if (failure.code() == ErrorCode.VERSION_CONFLICT) {
                second.answered(now - due);
            } else {
                second.missed();
                refusals.answered(now - due);
            }
            return;
        }
        second.answered(now - due);
        if (reply instanceof Reply.Appended appended && appended.duplicate()) {
            duplicates.increment();
        }
        if (now > durationNanos) {
            lastAcknowledged.accumulateAndGet(now, Math::max);
        }
    }

    /** @param due when the operation that led to the read was due */
    void read(long due, long tookNanos, Reply reply) {
        if (due >= 0) {
            record(reads.get((int) (due / SECOND)), tookNanos, reply);
        }
    }

    void scan(long due, long tookNanos, Reply last) {
        if (due >= 0) {
            record(scans, tookNanos, last);
        }
    }

    /** The group got an event this long after it was appended. */
    void delivered(long now, long lagNanos) {
        if (now - lagNanos >= 0) {
            deliveries.get((int) Math.min((now - lagNanos) / SECOND, deliveries.size() - 1)).answered(lagNanos);
        }
    }

    void undelivered() {
        deliveries.getLast().missed();
    }

    /** A wrong answer counts whenever it comes, in the warm-up too. */
    synchronized void wrong(String what) {
        if (wrong++ < EXAMPLES) {
            wrongExamples.add(what);
        }
    }

    /** How the last whole second went, for the progress line. */
    String progress(long now) {
        if (now < SECOND) {
            return now < 0 ? "warming up, " + (-now / SECOND + 1) + " s to go" : "measuring";
        }
        int second = (int) Math.min(now / SECOND, appends.size());
        Latencies last = appends.get(second - 1);
        return String.format(Locale.ROOT, "%d of %d s: %,d appends/s, p99 %.1f ms, %,d failed", second, appends.size(),
                last.answers() + usage.get(second - 1).answers(), last.answeredMillis(99),
                last.misses() + usage.get(second - 1).misses());
    }

    synchronized Measurement finish(Measurement.Run run, int part, Stalls stalls, Pacer pacer,
            Measurement.@Nullable ServerUse server, Audit.@Nullable Outcome audit) {
        return new Measurement(run, part, appends, usage, reads, deliveries, scans, refusals, sums(failures),
                sums(readFailures),
                duplicates.sum(), wrong, List.copyOf(wrongExamples),
                Math.max(durationNanos, lastAcknowledged.get()) / 1e9, stalls.longestNanos() / 1e6, stalls.notable(),
                IntStream.range(0, appends.size()).mapToObj(pacer::lagMillis).toList(), pacer.cores(), server, audit);
    }

    private void record(Latencies latencies, long tookNanos, Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            count(readFailures, failure);
            latencies.missed();
        } else {
            latencies.answered(tookNanos);
        }
    }

    private static void count(Map<String, LongAdder> counts, Reply.Failure failure) {
        counts.computeIfAbsent(failure.code().code(), _ -> new LongAdder()).increment();
    }

    private static Map<String, Long> sums(Map<String, LongAdder> counts) {
        return counts.entrySet().stream().collect(Collectors.toMap(Map.Entry::getKey, count -> count.getValue().sum()));
    }
}
