package dev.hawser.node.archive;

import dev.hawser.admin.NodeArchive;
import dev.hawser.archive.shard.Scrub;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.Engine;
import dev.hawser.engine.archive.ArchiveReport;
import dev.hawser.engine.loop.Counters;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.restore.EraChoice;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The operator's side of a node's archiving: reports, flushes, the scrub, and lines in the log. Thread-safe. */
public final class ArchiveWatch {
    /** How often {@link #tick} is to be called. */
    public static final int TICK_SECONDS = 5;
    private static final long SCRUB_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Engine engine;
    private final ArchiveAccess access;
    private final Path data;
    private final Consumer<String> log;
    private final Executor storeThreads;
    private final DiskForecast forecast = new DiskForecast();
    private final Flushes flushes;
    private final Scrub scrub;
    private final AtomicBoolean ticking = new AtomicBoolean();
    private volatile String scrubTrouble = "";
    private volatile long scrubbedAt = System.nanoTime();
    private volatile boolean logged;

    public ArchiveWatch(Engine engine, ArchiveAccess access, Path data, Consumer<String> log, Executor storeThreads) {
        this.engine = engine;
        this.access = access;
        this.data = data;
        this.log = log;
        this.storeThreads = storeThreads;
        flushes = new Flushes(engine::archiveFlush);
        scrub = new Scrub(engine.directory().cluster(), new SplittableRandom());
        bytesPerDay();
    }

    public NodeArchive describe(ArchiveReport report) {
        return new NodeArchive(data.toFile().getUsableSpace(), bytesPerDay(), engine.directory().archive(),
                EraChoice.number(engine.directory().eras().term()), report.directoryVersion(), trouble(report),
                report.shards().stream()
                        .map(each -> new NodeArchive.Shard(each.shard(),
                                each.certified() == null ? 0 : each.certified().end().index(), each.trimmed(),
                                each.bytes(),
                                each.waitingBytes(), each.waitingMillis()))
                        .toList());
    }

    private String trouble(ArchiveReport report) {
        return report.trouble().isEmpty() ? scrubTrouble : report.trouble();
    }

    private long bytesPerDay() {
        long copied = engine.counters().get(Counters.Kind.HISTORY_BYTES_STORED);
        return forecast.bytesPerDay(System.nanoTime(), engine.counters().get(Counters.Kind.BYTES_STORED) - copied);
    }

    /** Waits a little, and returns those of the shards that are archived as far as the command needs. */
    public List<Integer> flush(Id128 command, List<Integer> shards) {
        return flushes.await(command, shards.stream().filter(engine.directory().topology()::hasShard).toList());
    }

    public void tick() {
        bytesPerDay();
        ObjectStore store = access.store();
        if (store != null) {
            engine.archiveReport().thenAccept(report -> {
                log(trouble(report));
                boolean due = System.nanoTime() - scrubbedAt >= SCRUB_NANOS || !scrubTrouble.isEmpty();
                if (due && ticking.compareAndSet(false, true)) {
                    storeThreads.execute(() -> scrub(store, report));
                }
            });
        }
    }

    private void scrub(ObjectStore store, ArchiveReport report) {
        try {
            scrub.sample(store,
                    report.shards().stream().map(ArchiveReport.Shard::certified).filter(Objects::nonNull).toList());
            scrubTrouble = "";
        } catch (StoreException failure) {
            scrubTrouble = String.valueOf(failure.getMessage());
        } finally {
            scrubbedAt = System.nanoTime();
            ticking.set(false);
        }
    }

    /** Once for an outage, since each failure names another object. {@code status} shows the newest. */
    private void log(String trouble) {
        if (logged == trouble.isEmpty()) {
            logged = !logged;
            log.accept(logged ? "ALARM " + trouble : "the archive works again");
        }
    }
}
