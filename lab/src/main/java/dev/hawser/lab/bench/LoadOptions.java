package dev.hawser.lab.bench;

import dev.hawser.api.Limits;
import dev.hawser.cli.support.CliException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that shape a load. */
final class LoadOptions {
    static final int USAGE_BYTES = 400;
    private static final int USAGE_BATCH = 100;
    private static final double USAGE_SHARE = 0.75;
    private static final int STANDARD_TENANTS = 40_000;
    private static final int WIDEST_BY_SHARE = 64;
    private static final int MOST_TENANTS = 10_000_000;
    private static final long MOST_STREAMS = 100_000_000;
    private static final long LONGEST_SECONDS = Duration.ofDays(1).toSeconds();

    @Option(names = "--rate", paramLabel = "R", description = "Events a second, over all parts.")
    double rate;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure, after the warm-up.")
    double seconds;

    @Option(names = "--trace", paramLabel = "FILE", description = "Replay a CSV file with the header at_us,op,tenant,stream,bytes.")
    @Nullable
    Path trace;

    @Option(names = "--tenants", paramLabel = "N", description = "How many tenants (default: 40000, or those of the trace).")
    @Nullable
    Integer tenants;

    @Option(names = "--streams", paramLabel = "N", description = "Streams for each tenant (default: 100).")
    int streams = 100;

    @Option(names = "--skew", paramLabel = "Z", description = "Zipf exponent of the tenants; 0 is flat (default: 1.0).")
    double skew = 1;

    @Option(names = "--width", paramLabel = "K", description = "Shards for each tenant (default: by its share of the traffic).")
    @Nullable
    Integer width;

    @Option(names = "--bytes", paramLabel = "B", description = "Size of an event (default: 2048).")
    int bytes = 2048;

    @Option(names = "--reads", paramLabel = "N", description = "Reads of each acknowledged event (default: 1.0).")
    double reads = 1;

    @Option(names = "--fresh", paramLabel = "SHARE", description = "Share of reads without a token (default: 0).")
    double fresh;

    @Option(names = "--conditional", paramLabel = "SHARE", description = "Share of appends with an expected version (default: 0).")
    double conditional;

    @Option(names = "--retries", paramLabel = "SHARE", description = "Share of appends that repeat a recent one (default: 0).")
    double retries;

    @Option(names = "--batch", paramLabel = "N", description = "Send batch calls of N events, each to any of one tenant's streams.")
    @Nullable
    Integer batch;
    @Option(names = "--atomic", paramLabel = "N", description = "Send atomic appends of one event to each of N streams.")
    @Nullable
    Integer atomic;
    @Option(names = "--mixed", description = "Make three quarters of the events usage: JSON of 400 bytes, in batches of 100 or --batch.")
    boolean mixed;

    /** The events in a request that is not a single append. */
    int eventsPerCall() {
        return atomic != null ? atomic : batch != null ? batch : mixed ? USAGE_BATCH : 1;
    }

    /** The share of all events that go in single appends. */
    double singleShare() {
        return mixed ? 1 - USAGE_SHARE : batch == null && atomic == null ? 1 : 0;
    }

    int tenants() {
        return tenants == null ? STANDARD_TENANTS : tenants;
    }

    /** @param timed whether the load is to be sent, and so needs a rate and a length */
    Workload workload(boolean timed) throws IOException {
        check("--tenants", tenants(), 1, MOST_TENANTS);
        check("--width", width == null ? 1 : width, 1, Limits.TENANT_SHARDS);
        if (trace != null) {
            if (rate != 0 || seconds != 0) {
                throw CliException.usage("a trace sets its own pace and length; leave out --rate and --seconds");
            }
            if (singleShare() < 1) {
                throw CliException.usage("a trace has only single appends; leave out --batch, --atomic and --mixed");
            }
            Trace replay = Trace.read(trace, tenants == null ? 0 : tenants);
            check("the trace's length in seconds", replay.durationNanos() / 1e9, 0, LONGEST_SECONDS);
            return replay;
        }
        if (timed) {
            if (rate == 0 || seconds == 0) {
                throw CliException.usage("give --rate R and --seconds S, both above 0, or --trace FILE");
            }
            check("--rate", rate, 0, 100_000_000);
            check("--seconds", seconds, 0, LONGEST_SECONDS);
        }
        check("--streams", streams, 1, MOST_STREAMS / tenants());
        check("--skew", skew, 0, 10);
        check("--bytes", bytes, 0, Limits.APPEND_BYTES);
        check("--reads", reads, 0, 1000);
        check("--fresh", fresh, 0, 1);
        check("--conditional", conditional, 0, 1);
        check("--retries", retries, 0, 1);
        check("--conditional plus --retries", conditional + retries, 0, 1);
        if (atomic != null && (mixed || batch != null)) {
            throw CliException.usage("--atomic takes neither --batch nor --mixed");
        }
        check(atomic == null ? "--batch" : "--atomic", eventsPerCall(), 1,
                Math.min(atomic == null ? Limits.BATCH_APPENDS : Math.min(streams, Limits.APPEND_STREAMS),
                        Limits.APPEND_BYTES / Math.max(1, mixed ? USAGE_BYTES : bytes)));
        if (singleShare() == 0 && conditional + retries > 0) {
            throw CliException.usage("--conditional and --retries apply to single appends, and this load has none");
        }
        return new StandardLoad(this);
    }

    /** A trace says for itself what is read. */
    Traffic.ReadBack readBack() {
        return new Traffic.ReadBack(trace == null ? reads : 0, fresh);
    }

    /** How many shards each tenant gets: enough that it brings none of them more than four times the average load. */
    int[] widths(Workload workload, int shardCount) {
        // An atomic append must find enough of its tenant's streams on one shard.
        int widest = atomic == null ? WIDEST_BY_SHARE : Math.clamp(streams / (8L * atomic), 1, WIDEST_BY_SHARE);
        return Arrays.stream(workload.shares()).mapToInt(share -> Math.min(shardCount, width != null
                ? width
                : Math.clamp((long) Math.ceil(share * shardCount / 4), 1, widest))).toArray();
    }

    String describe(Workload workload) {
        if (trace != null) {
            return "trace " + trace.getFileName() + ", " + workload.shares().length + " tenants, "
                    + workload.streamCount() + " streams";
        }
        return String.format(Locale.ROOT, "%.0f/s of %d bytes, %d tenants of %d streams, skew %s, reads %s", rate,
                bytes,
                tenants(), streams, skew, reads) + (fresh > 0 ? ", fresh " + fresh : "")
                + (conditional > 0 ? ", conditional " + conditional : "") + (retries > 0 ? ", retries " + retries : "")
                + (mixed ? ", mixed" : "") + (batch != null ? ", batch " + batch : "")
                + (atomic != null ? ", atomic " + atomic : "");
    }

    static void check(String what, double value, long least, long most) {
        if (!(value >= least && value <= most)) {
            throw CliException.usage(what + " must be from " + least + " to " + most + ", not "
                    + (value == Math.rint(value) ? String.valueOf((long) value) : String.valueOf(value)));
        }
    }
}
