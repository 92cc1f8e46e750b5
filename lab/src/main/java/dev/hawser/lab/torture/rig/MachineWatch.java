package dev.hawser.lab.torture.rig;

import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.node.runtime.CpuMeter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Records when the machine has nothing to spare, so that no node's word is taken for an overload. */
public final class MachineWatch implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    /** Shares of the cores that the run may use. */
    private static final double LEAST_IDLE = 0.1;
    private static final double MOST_FOREIGN = 0.25;

    private final Thread thread;

    /** It times a sync of a file in {@code folder}. */
    public MachineWatch(Path folder, Recorder recorder) {
        thread = Thread.ofPlatform().daemon().name("torture-machine").start(() -> {
            try {
                watch(folder.resolve("synced"), recorder);
            } catch (InterruptedException | IOException e) {
                if (!(e instanceof InterruptedException) && !Thread.interrupted()) {
                    recorder.stuck("the rig cannot write: " + e);
                }
            }
        });
    }

    private static void watch(Path file, Recorder recorder) throws IOException, InterruptedException {
        CpuMeter meter = new CpuMeter(Path.of("/"), List.of());
        meter.sample(System.nanoTime());
        Map<Long, Long> used = ownCpuNanos();
        for (long start = recorder.now();;) {
            Thread.sleep(PERIOD);
            Files.write(file, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
            meter.sample(System.nanoTime());
            Map<Long, Long> before = used;
            used = ownCpuNanos();
            long end = recorder.now();
            long nanos = (end - start) * 1000;
            MachineLoad load = meter.load();
            double own = used.entrySet().stream()
                    .mapToLong(each -> Math.max(0, each.getValue() - before.getOrDefault(each.getKey(), 0L))).sum()
                    / load.cores() / nanos;
            boolean stoodStill = nanos > 2 * PERIOD.toNanos();
            if (stoodStill || load.idle() < LEAST_IDLE) {
                recorder.add(new Line.Crowded(start, end, stoodStill || 1 - load.idle() - own > MOST_FOREIGN));
            }
            start = end;
        }
    }

    /** By process: the load, the proxies and the nodes. */
    private static Map<Long, Long> ownCpuNanos() {
        return Stream.concat(Stream.of(ProcessHandle.current()), ProcessHandle.current().descendants())
                .collect(Collectors.toMap(ProcessHandle::pid,
                        process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos()));
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
