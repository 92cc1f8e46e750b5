package dev.hawser.node.archive;

import dev.hawser.admin.NodeArchive;
import dev.hawser.engine.Engine;
import dev.hawser.engine.archive.ArchiveReport;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.engine.loop.Counters;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.restore.EraChoice;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The operator's side of a node's archiving: reports, flushes, and lines in the log. Thread-safe. */
public final class ArchiveWatch {
    /** How often {@link #tick} is to be called. */
    public static final int TICK_SECONDS = 5;

    private final Engine engine;
    private final Path data;
    private final Consumer<String> log;
    private final DiskForecast forecast = new DiskForecast();
    private final Flushes flushes = new Flushes();
    private volatile boolean logged;

    public ArchiveWatch(Engine engine, Path data, Consumer<String> log) {
        this.engine = engine;
        this.data = data;
        this.log = log;
        bytesPerDay();
    }

    public NodeArchive describe(ArchiveReport report) {
        return new NodeArchive(data.toFile().getUsableSpace(), bytesPerDay(), engine.directory().archive(),
                EraChoice.number(engine.directory().eras().term()), report.directoryVersion(), report.trouble(),
                report.shards().stream()
                        .map(each -> new NodeArchive.Shard(each.shard(),
                                each.certified() == null ? 0 : each.certified().end().index(), each.trimmed(),
                                each.bytes(),
                                each.waitingBytes(), each.waitingMillis()))
                        .toList());
    }

    private long bytesPerDay() {
        long copied = engine.counters().get(Counters.Kind.HISTORY_BYTES_STORED);
        return forecast.bytesPerDay(System.nanoTime(), engine.counters().get(Counters.Kind.BYTES_STORED) - copied);
    }

    /** Waits a little, and returns those of the shards that are archived as far as the command needs. */
    public List<Integer> flush(Id128 command, Archiver.Depth depth, List<Integer> shards) {
        return flushes.await(command, shards.stream().filter(engine.directory().topology()::hasShard).toList(),
                shard -> engine.archiveFlush(shard, depth));
    }

    public void tick() {
        bytesPerDay();
        if (engine.directory().archive() != null) {
            engine.archiveReport().thenAccept(report -> log(report.trouble()));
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
