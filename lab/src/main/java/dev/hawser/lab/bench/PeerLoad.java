package dev.hawser.lab.bench;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The standard load's appends for a {@link Peer}, with the arrivals, clock and report of {@code hawser bench}. It runs a
 * step for each rate in one process, so that the client stays warm, and then checks that the servers hold what they
 * acknowledged.
 */
public final class PeerLoad implements Callable<Integer> {
    private static final Reply ACKNOWLEDGED = new Reply.Appended(0, "", 1);
    private static final Reply FAILED = Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "the peer's client gave up");
    private static final Reply REFUSED = Reply.Failure.of(ErrorCode.OVERLOADED, "too many appends are unanswered");
    /** Beyond this many, appends are refused: a peer's client may queue without bound. */
    private static final int MOST_UNANSWERED = 50_000;
    private static final double MISS_MILLIS = 10_000;
    /** Longer than any peer's own timeout. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(3);
    /** Between steps that several machines share, for the last answers. */
    private static final int GAP_SECONDS = 4;

    @Parameters(paramLabel = "RATE", arity = "1..*")
    List<Integer> rates = new ArrayList<>();

    @Option(names = "--shards", required = true)
    int shardCount;

    @Option(names = "--tenants", required = true)
    int tenants;

    @Option(names = "--skew", required = true)
    double skew;

    @Option(names = "--seconds", required = true)
    int seconds;

    @Option(names = "--warmup", description = "Seconds of load before each step.")
    int warmUp;

    @Option(names = "--first-warmup", description = "Further seconds of load before the first step.")
    int firstWarmUp;

    @Option(names = "--part", description = "I/N: write the shards of part I.")
    String part = "1/1";

    @Option(names = "--start-at", description = "When the first warm-up starts, in Unix seconds.")
    @Nullable
    Long startAt;

    @Option(names = "--out", description = "Save STEP-PART.json for 'bench merge' in this folder, and print no reports.")
    @Nullable
    Path out;

    private final Peer peer;
    private final PrintWriter reports;
    private final Payloads payloads = new Payloads(new SecureRandom().nextLong());
    private final Semaphore room = new Semaphore(MOST_UNANSWERED);
    private final AtomicLong acknowledged = new AtomicLong();
    private final AtomicLong failed = new AtomicLong();
    private volatile @Nullable Throwable lastFailure;
    private int sent;

    private PeerLoad(Peer peer, PrintWriter reports) {
        this.peer = peer;
        this.reports = reports;
    }

    /** Runs as a process of its own, which it ends: the peer's threads would keep that alive. */
    public static void runAndExit(Peer peer, String... args) {
        System.exit(run(peer, new PrintWriter(System.out, false, StandardCharsets.UTF_8),
                new PrintWriter(System.err, true, StandardCharsets.UTF_8), args));
    }

    /** Prints a line of JSON for each step, as {@code hawser bench --json} does, and returns the exit code. */
    static int run(Peer peer, PrintWriter reports, PrintWriter errors, String... args) {
        return new CommandLine(new PeerLoad(peer, reports)).setErr(errors)
                .setExecutionExceptionHandler((problem, _, _) -> {
                    if (!(problem instanceof CliException)) {
                        throw problem;
                    }
                    errors.println(problem.getMessage());
                    return 1;
                }).execute(args);
    }

    @Override
    public Integer call() throws Exception {
        Part mine = Part.parse(part);
        LoadOptions.check("--shards", shardCount, mine.count(), MOST_UNANSWERED);
        if (mine.count() > 1 && (startAt == null || out == null)) {
            throw CliException.usage("the parts of a run need the same --start-at, and --out");
        }
        if (out != null) {
            Files.createDirectories(out);
        }
        int[] shards = IntStream.range(0, shardCount).filter(mine::owns).toArray();
        peer.open(shards);
        appendToEach(shards);
        Long start = startAt;
        for (int step = 0; step < rates.size(); step++) {
            int warmUpSeconds = warmUp + (step == 0 ? firstWarmUp : 0);
            peer.settle();
            publish(step + 1, measure(rates.get(step), mine, warmUpSeconds, start));
            start = start == null ? null : start + warmUpSeconds + seconds + GAP_SECONDS;
        }
        // Then each log's end is in the servers' memory, and quick to find.
        appendToEach(shards);
        long stored = peer.stored();
        if (stored < acknowledged.get() || stored > acknowledged.get() + failed.get()) {
            throw CliException.failed(stored + " events are stored, and " + acknowledged + " were acknowledged");
        }
        return 0;
    }

    private Measurement measure(int rate, Part mine, int warmUpSeconds, @Nullable Long start)
            throws IOException, InterruptedException {
        LoadOptions load = new LoadOptions();
        load.rate = rate;
        load.seconds = seconds;
        load.tenants = tenants;
        load.skew = skew;
        load.reads = 0;
        Workload byTenant = load.workload(true);
        Workload workload = new ShardedLoad(byTenant, load.widths(byTenant, shardCount), shardCount);
        Measurement.Run run = new Measurement.Run(load.describe(byTenant), "peer", Measurement.Run.seed(start),
                mine.count(), seconds, warmUpSeconds, MISS_MILLIS, start);
        Recorder recorder = new Recorder(workload.durationNanos());
        Stalls stalls = new Stalls(shardCount);
        Pacer pacer = new Pacer(System.nanoTime() + run.untilStart().toNanos() + warmUpSeconds * Recorder.SECOND);
        CompletableFuture<Double> cores = mine.number() == 1
                ? serverCpuAt(pacer, 0).thenCombine(serverCpuAt(pacer, workload.durationNanos()),
                        (before, after) -> (double) after.minus(before).toNanos() / workload.durationNanos())
                : null;
        pacer.run(workload, mine, run.seed(), warmUpSeconds * Recorder.SECOND, (op, due) -> {
            stalls.sent(op.stream(), due);
            append(op.stream(), op.bytes(), reply -> {
                long now = pacer.now();
                stalls.ended(op.stream(), now, reply instanceof Reply.Appended);
                recorder.append(due, now, reply);
            });
        });
        awaitAnswers();
        return recorder.finish(run, mine.number(), stalls, pacer,
                cores == null ? null : new Measurement.ServerUse(null, null, cores.join()), null);
    }

    private CompletableFuture<Duration> serverCpuAt(Pacer pacer, long nanos) {
        return CompletableFuture.supplyAsync(peer::serverCpu,
                CompletableFuture.delayedExecutor(nanos - pacer.now(), TimeUnit.NANOSECONDS));
    }

    private void publish(int step, Measurement measurement) throws IOException {
        if (out != null) {
            Files.writeString(out.resolve(step + "-" + measurement.part() + ".json"), Json.write(measurement));
        } else {
            reports.println(Json.write(Report.of(List.of(measurement), false)));
            reports.flush();
        }
    }

    private void append(int shard, int bytes, Consumer<Reply> onReply) {
        if (!room.tryAcquire()) {
            onReply.accept(REFUSED);
            return;
        }
        peer.append(shard, payloads.event(shard, ++sent, bytes).data(), failure -> {
            if (failure != null) {
                lastFailure = failure;
            }
            (failure == null ? acknowledged : failed).incrementAndGet();
            onReply.accept(failure == null ? ACKNOWLEDGED : FAILED);
            room.release();
        });
    }

    /** An answer shows that the shard's replicas are at work. */
    private void appendToEach(int[] shards) throws InterruptedException {
        long failedBefore = failed.get();
        for (int shard : shards) {
            append(shard, 1, _ -> {});
        }
        awaitAnswers();
        if (failed.get() > failedBefore) {
            throw CliException.failed((failed.get() - failedBefore) + " shards take no appends: " + lastFailure);
        }
    }

    private void awaitAnswers() throws InterruptedException {
        if (!room.tryAcquire(MOST_UNANSWERED, LONGEST_WAIT.toSeconds(), TimeUnit.SECONDS)) {
            throw CliException.failed("appends are unanswered after " + LONGEST_WAIT.toMinutes() + " minutes");
        }
        room.release(MOST_UNANSWERED);
    }
}
