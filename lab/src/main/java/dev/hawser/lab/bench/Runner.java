package dev.hawser.lab.bench;

import dev.hawser.cli.support.CliException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One part's run, from the warm-up to the last check. */
final class Runner {
    /** The nodes are first asked for reports this long before the warm-up ends, so that asking is not measured. */
    private static final long SAMPLE_AHEAD_NANOS = Recorder.SECOND / 2;
    private static final long PROGRESS_NANOS = Recorder.SECOND / 4;
    private static final long SAMPLE_AFTER_MILLIS = 100;

    private final Measurement.Run run;
    private final Part part;
    private final Streams streams;
    private final Consumer<String> progress;
    private final Ledger ledger;
    private final Recorder recorder;
    private final Stalls stalls;
    private @Nullable GroupLoad group;
    private long progressDue = Long.MIN_VALUE;

    Runner(Measurement.Run run, Part part, Streams streams, Consumer<String> progress) {
        this.run = run;
        this.part = part;
        this.streams = streams;
        this.progress = progress;
        long ledgerBytes = (long) streams.count() * Ledger.BYTES_A_STREAM;
        if (ledgerBytes > Runtime.getRuntime().maxMemory() * 2 / 3) {
            throw CliException.usage("checking " + streams.workload().streamCount() + " streams needs a larger heap;"
                    + " use fewer, or set HAWSER_JAVA_OPTS=-Xmx" + Math.ceilDiv(2 * ledgerBytes, 1 << 30) + "g");
        }
        ledger = new Ledger(streams.count(), streams.workload().looksBack());
        recorder = new Recorder(streams.workload().durationNanos());
        stalls = new Stalls(streams.shards().getFirst().shardCount());
    }

    /** Has a group follow the run. */
    void follow(GroupLoad.Plan plan) {
        group = new GroupLoad(plan, streams, recorder, part.count() == 1);
    }

    /**
     * @param watch null to leave the nodes' reports alone
     * @param auditor null for no audit
     */
    Measurement measure(Driver driver, Traffic.ReadBack readBack, @Nullable ServerWatch watch,
            Audit.@Nullable Method auditor)
            throws InterruptedException {
        // What setting up has left behind would otherwise be copied by the run's first collections.
        System.gc();
        long warmUp = (long) (run.warmupSeconds() * 1e9);
        Pacer pacer = new Pacer(System.nanoTime() + untilStart() + warmUp);
        Traffic traffic = new Traffic(driver, streams, ledger, recorder, stalls, readBack, pacer::now);
        if (group != null) {
            group.start(pacer::now);
        }
        CompletableFuture<ServerWatch.Sample> before = watch == null
                ? null
                : CompletableFuture.supplyAsync(watch::sample, CompletableFuture
                        .delayedExecutor(-pacer.now() - Math.min(SAMPLE_AHEAD_NANOS, warmUp / 4), TimeUnit.NANOSECONDS))
                        .thenCompose(sample -> sample);
        pacer.run(streams.workload(), part, run.seed(), warmUp, (op, due) -> {
            traffic.issue(op, due);
            if (due >= progressDue) {
                progressDue = due + PROGRESS_NANOS;
                progress.accept(recorder.progress(due));
            }
        });
        awaitIdle(traffic, SAMPLE_AFTER_MILLIS);
        Measurement.ServerUse server = watch == null || before == null
                ? null
                : ServerWatch.between(before.join(), watch.sample().join());
        progress.accept("waiting for the last answers");
        awaitIdle(traffic, Long.MAX_VALUE);
        traffic.settle();
        if (group != null) {
            group.finish(ledger, Duration.ofMillis((long) run.timeoutMs()));
        }
        Audit.Outcome audit = auditor == null ? null : auditor.run(streams, ledger, recorder, progress);
        return recorder.finish(run, part.number(), stalls, pacer, server, audit);
    }

    private long untilStart() {
        Duration wait = run.untilStart();
        if (wait.isPositive()) {
            progress.accept("waiting " + wait.toSeconds() + " s for the start");
        }
        return wait.toNanos();
    }

    private static void awaitIdle(Traffic traffic, long millis) throws InterruptedException {
        for (long waited = 0; waited < millis && !traffic.idle(); waited++) {
            Thread.sleep(1);
        }
    }
}
