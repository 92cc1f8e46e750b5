package dev.hawser.lab.bench.features;

import dev.hawser.cli.support.CliException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Times uses of features, checks each answer after the clock has stopped, and lays the medians out as a table. */
final class Timings {
    private static final int MOST_RUNS = 501;

    /** One use of a feature. */
    interface Use {
        Answer run() throws IOException, InterruptedException;
    }

    interface Answer {
        boolean isRight() throws IOException, InterruptedException;
    }

    /** {@code bytes} is the event data that one use moves, or 0 where a rate would say nothing. */
    record Row(String feature, String size, long bytes) {}

    record Timing(Row row, String via, int runs, double medianMs, double mostMs) {
        String cell() {
            return row.bytes > 0
                    ? "%,.0f MB/s".formatted(row.bytes / medianMs / 1000)
                    : (medianMs < 10 ? "%.1f ms" : "%,.0f ms").formatted(medianMs);
        }
    }

    private final List<Timing> all = new ArrayList<>();
    private final Duration each;
    private final String only;
    private final Consumer<String> progress;

    /** A use is repeated until it has taken {@code each} in all. Rows that do not mention {@code only} are left out. */
    Timings(Duration each, String only, Consumer<String> progress) {
        this.only = only;
        this.each = each;
        this.progress = progress;
    }

    boolean wants(Row row) {
        return row.feature.contains(only) || row.size.contains(only);
    }

    void time(Row row, String via, Use use) throws IOException, InterruptedException {
        time(row, via, use, MOST_RUNS);
    }

    /** For a use that would do less the second time. */
    void timeOnce(Row row, String via, Use use) throws IOException, InterruptedException {
        time(row, via, use, 1);
    }

    private void time(Row row, String via, Use use, int mostRuns) throws IOException, InterruptedException {
        String what = row.feature + " (" + row.size + ") through " + via;
        if (!wants(row)) {
            return;
        }
        progress.accept(what);
        List<Long> nanos = new ArrayList<>();
        long total = 0;
        do {
            long began = System.nanoTime();
            Answer answer = use.run();
            nanos.add(System.nanoTime() - began);
            total += nanos.getLast();
            if (!answer.isRight()) {
                throw CliException.failed("wrong answer: " + what);
            }
        } while (total < each.toNanos() && nanos.size() < mostRuns);
        Collections.sort(nanos);
        all.add(new Timing(row, via, nanos.size(), nanos.get(nanos.size() / 2) / 1e6, nanos.getLast() / 1e6));
    }

    List<Timing> all() {
        return all;
    }

    String markdown() {
        List<String> columns = all.stream().map(Timing::via).distinct().toList();
        List<String> lines = new ArrayList<>(List.of("| Feature | Size | " + String.join(" | ", columns) + " |",
                "|---|---|" + "---|".repeat(columns.size())));
        all.stream()
                .collect(Collectors.groupingBy(Timing::row, LinkedHashMap::new,
                        Collectors.toMap(Timing::via, Timing::cell)))
                .forEach((row, cells) -> lines.add(columns.stream().map(via -> cells.getOrDefault(via, ""))
                        .collect(Collectors.joining(" | ", "| " + row.feature + " | " + row.size + " | ", " |"))));
        return String.join("\n", lines);
    }
}
