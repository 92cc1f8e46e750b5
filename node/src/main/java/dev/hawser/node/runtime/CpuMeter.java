package dev.hawser.node.runtime;

import dev.hawser.engine.loop.MachineLoad;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads {@link MachineLoad} from Linux's {@code /proc}. One thread samples, and any may read. */
public final class CpuMeter {
    static final long PERIOD_MILLIS = 200;
    /** {@code /proc/stat} counts in hundredths of a second on every architecture that Java runs on. */
    private static final long TICK_NANOS = 10_000_000;
    /** An operator may change the affinity or the quota of a running process. */
    private static final int SAMPLES_PER_SURVEY = 25;
    private static final String AFFINITY = "Cpus_allowed_list:";
    private static final int USER = 1;
    private static final int IDLE = 4;
    private static final int IO_WAIT = 5;
    private static final int STEAL = 8;

    /** Nanoseconds since boot, summed over the allowed cores; {@code charged} is what counts against the quota. */
    private record Totals(long at, int cores, long user, long idle, long stolen, long charged, long compiled) {}

    private final Path root;
    private final List<Path> compilers;
    private volatile MachineLoad load = MachineLoad.unknown(Runtime.getRuntime().availableProcessors());
    private BitSet allowed = new BitSet();
    private @Nullable CpuQuota quota;
    private @Nullable Totals last;
    private int samples;

    /**
     * @param root the folder that holds {@code proc} and {@code sys}
     * @param compilers the folders of the compiler's threads that give way
     */
    public CpuMeter(Path root, List<Path> compilers) {
        this.root = root;
        this.compilers = compilers;
    }

    public MachineLoad load() {
        return load;
    }

    public void sample(long now) {
        try {
            Totals totals = read(now);
            if (last != null) {
                load = between(last, totals);
            }
            last = samples++ % SAMPLES_PER_SURVEY == 0 && survey() ? read(now) : totals;
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException hidden) {
            // A sandbox may hide these files. The node then treats the machine as an ordinary one.
            load = MachineLoad.unknown(load.cores());
            last = null;
            samples = 0;
        }
    }

    private MachineLoad between(Totals before, Totals after) {
        if (after.cores == 0 || after.user + after.idle == 0) {
            return MachineLoad.unknown(load.cores());
        }
        double nanos = Math.max(1, after.at - before.at);
        double cores = after.cores;
        double idleCores = (after.idle - before.idle) / nanos;
        double compilingCores = (after.compiled - before.compiled) / nanos;
        if (quota != null && quota.cores() < cores) {
            // A quota is spent whatever a thread's priority.
            compilingCores = 0;
            cores = quota.cores();
            idleCores = Math.min(idleCores, cores - (after.charged - before.charged) / nanos);
        }
        double idle = Math.clamp(idleCores / cores, 0, 1);
        return new MachineLoad(cores, idle, Math.clamp((after.stolen - before.stolen) / nanos / after.cores, 0, 1),
                Math.clamp(compilingCores / cores, 0, 1 - idle));
    }

    /** Finds the cores and the quota that apply, and returns whether either has changed. */
    private boolean survey() throws IOException {
        BitSet cores = new BitSet();
        for (String line : Files.readAllLines(root.resolve("proc/self/status"), StandardCharsets.ISO_8859_1)) {
            if (line.startsWith(AFFINITY)) {
                for (String range : line.substring(AFFINITY.length()).strip().split(",", -1)) {
                    String[] ends = range.split("-", -1);
                    cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
                }
            }
        }
        CpuQuota found = CpuQuota.tightest(root);
        boolean changed = !cores.equals(allowed) || !Objects.equals(found, quota);
        allowed = cores;
        quota = found;
        return changed;
    }

    private Totals read(long now) throws IOException {
        int cores = 0;
        long user = 0;
        long idle = 0;
        long stolen = 0;
        try (BufferedReader stat = Files.newBufferedReader(root.resolve("proc/stat"))) {
            // The first line is the sum of all cores.
            stat.readLine();
            for (String line = stat.readLine(); line != null && line.startsWith("cpu"); line = stat.readLine()) {
                String[] columns = line.split(" ", -1);
                if (allowed.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
                    cores++;
                    user += Long.parseLong(columns[USER]);
                    idle += Long.parseLong(columns[IDLE]) + Long.parseLong(columns[IO_WAIT]);
                    stolen += Long.parseLong(columns[STEAL]);
                }
            }
        }
        return new Totals(now, cores, user * TICK_NANOS, idle * TICK_NANOS, stolen * TICK_NANOS,
                quota == null ? 0 : quota.usedNanos(), compiledNanos());
    }

    private long compiledNanos() throws IOException {
        long nanos = 0;
        for (Path thread : compilers) {
            try {
                nanos += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
            } catch (NoSuchFileException ended) {
                // The JVM ends compiler threads that it no longer needs, and some kernels keep no such file.
            }
        }
        return nanos;
    }
}
