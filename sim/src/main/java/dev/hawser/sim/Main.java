package dev.hawser.sim;

import dev.hawser.sim.hostile.Liar;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Violation;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs many seeds on several threads, or traces one. */
@Command(name = "sim/run", mixinStandardHelpOptions = true, description = "Runs seeded simulations of a cluster.")
public final class Main implements Callable<Integer> {
    @Option(names = "--from", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long from = 1;

    @Option(names = "--seeds", description = "How many seeds to run (default: ${DEFAULT-VALUE}).")
    private long seeds = 1000;

    @Option(names = "--threads", description = "How many to run at once (default: one for each core).")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", paramLabel = "SEED", description = "Replay one seed, and print all that happens.")
    private @Nullable Long trace;

    @Option(names = "--max-failures", description = "Stop after so many (default: ${DEFAULT-VALUE}).")
    private int maxFailures = 10;

    @Option(names = "--hostile", description = "Make one member lie in every field of every message.")
    private boolean hostile;

    @Option(names = "--clients", description = "Run real clients in every seed, and not only in each tenth.")
    private boolean clients;

    @Option(names = "--thief", description = "Forge commits with retired keys in every seed, and not only in each tenth.")
    private boolean thief;

    @Option(names = "--archive", description = "Archive to a store that fails and lies, and then restore the cluster from it.")
    private boolean archive;

    @Option(names = "--resize", description = "Grow a cluster of one or two nodes, put their first disks back, and resize shards under reads.")
    private boolean resize;

    @Option(names = "--recover", description = "Lose a majority of the disks or put all back, several times. Lost disks return, and clocks are wrong.")
    private boolean recover;

    @Option(names = "--erase", description = "Erase, expire, hold, delete and purge under faults, with wrong clocks and lying leaders. Then restore. With --recover: erase and purge between its disasters.")
    private boolean erase;

    private final Liar.Tally lies = new Liar.Tally();
    private final Map<Landmark, Long> seedsReaching = new EnumMap<>(Landmark.class);
    private long finished;
    private long simulatedNanos;
    private volatile int failures;

    public static void main(String[] arguments) throws ReflectiveOperationException {
        SignatureMemo.install();
        System.exit(new CommandLine(new Main()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (trace != null) {
            Simulation.Result result = run(trace, System.out::println);
            System.out.print(result.state());
            if (result.failure() != null) {
                result.failure().printStackTrace(System.out);
            }
            return result.failure() == null ? 0 : 1;
        }
        long start = System.nanoTime();
        AtomicLong next = new AtomicLong(from);
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            IntStream.range(0, threads).mapToObj(_ -> CompletableFuture.runAsync(() -> work(next), pool)).toList()
                    .forEach(CompletableFuture::join);
        }
        System.out.println("seeds that reached: " + seedsReaching.toString().toLowerCase(Locale.ROOT));
        if (hostile) {
            System.out.println(lies.frames() + " hostile frames, with lies in " + lies.fields.size() + " fields: "
                    + lies.ignored + " ignored, " + lies.heeded + " heeded, the rest rejected as "
                    + lies.rejected.toString().toLowerCase(Locale.ROOT));
        }
        System.out.printf(Locale.ROOT, "%d seeds from %d, %d failed; %.1f simulated hours in %.1f s%n", finished, from,
                failures, simulatedNanos / 3600e9, (System.nanoTime() - start) / 1e9);
        return failures == 0 ? 0 : 1;
    }

    private Simulation.Result run(long seed, @Nullable Consumer<String> tracer) {
        if (thief) {
            return Simulation.runWithAThief(seed, archive, tracer);
        }
        if (archive) {
            return Simulation.runWithArchive(seed, tracer);
        }
        if (erase) {
            return recover
                    ? Simulation.runWithRecoveriesAndPurges(seed, tracer)
                    : Simulation.runWithRemovals(seed, tracer);
        }
        if (recover) {
            return Simulation.runWithRecoveries(seed, tracer);
        }
        if (resize) {
            return Simulation.runResizing(seed, tracer);
        }
        if (!hostile) {
            return clients ? Simulation.runWithClients(seed, tracer) : Simulation.run(seed, tracer);
        }
        Liar.Tally tally = new Liar.Tally();
        Simulation.Result result = Simulation.runHostile(seed, tracer, tally);
        synchronized (this) {
            lies.add(tally);
        }
        return result;
    }

    private void work(AtomicLong next) {
        for (long seed = next.getAndIncrement(); seed < from + seeds && failures < maxFailures; seed = next
                .getAndIncrement()) {
            record(run(seed, null));
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only this method writes it.
    private synchronized void record(Simulation.Result result) {
        finished++;
        simulatedNanos += result.simulatedNanos();
        result.landmarks().forEach((landmark, times) -> seedsReaching.merge(landmark, Math.min(times, 1), Long::sum));
        Throwable failure = result.failure();
        if (failure != null) {
            failures++;
            System.out.println("seed " + result.seed() + " fails " + (failure instanceof Violation
                    ? failure.getMessage()
                    : "with " + failure + " at " + Arrays.stream(failure.getStackTrace()).limit(3).toList()));
        }
    }
}
