package dev.hawser.lab.bench;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.hawser.api.ErrorCode;
import dev.hawser.directory.records.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The outcome of a run, from one load machine's measurement or from several. Its JSON is what {@code --json} prints. */
record Report(long offered, long acknowledged, long refused, long unknown, long wrong, double appendsPerS,
        Percentiles appendMs, Percentiles readMs, double longestShardStallMs, @Nullable Long elections,
        @Nullable Long handOvers,
        @Nullable Double serverCpuUsPerAppend, boolean withinLimit, Map<String, Long> refusedByCode, long duplicates,
        long reads, long readsRefused, Map<String, Long> readsRefusedByCode, long scans, Percentiles scanMs,
        Percentiles usageMs, Percentiles groupLagMs, Percentiles refusalMs, List<String> wrongExamples,
        double generatorLagMs, double generatorCores,
        Measurement.Run run, @JsonInclude(JsonInclude.Include.NON_NULL) Audit.@Nullable Outcome audit,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Second> timeline,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Span> minutes) {

    private static final int WINDOW_SECONDS = 5;
    private static final int MINUTE_SECONDS = 60;
    private static final double WINDOW_P99_LIMIT_MS = 25;
    private static final double P999_LIMIT_MS = 100;
    private static final double USAGE_P99_LIMIT_MS = 100;
    private static final double GROUP_LAG_LIMIT_MS = 2000;

    /** A request that got no answer counts as taking the whole timeout, except in {@code answeredP99}. */
    record Percentiles(double p50, double p99, double p999, double max, double worstWindowP99, double answeredP99) {
        static Percentiles of(List<Latencies> seconds, double missMs) {
            Latencies all = Latencies.sum(seconds);
            int width = Math.min(WINDOW_SECONDS, seconds.size());
            double worst = IntStream.rangeClosed(0, seconds.size() - width)
                    .mapToDouble(start -> Latencies.sum(seconds.subList(start, start + width)).millis(99, missMs))
                    .max().orElse(0);
            return new Percentiles(all.millis(50, missMs), all.millis(99, missMs), all.millis(99.9, missMs),
                    all.millis(100, missMs), worst, all.answeredMillis(99));
        }

        boolean meetsLimit() {
            return worstWindowP99 <= WINDOW_P99_LIMIT_MS && p999 <= P999_LIMIT_MS;
        }
    }

    /** The latencies of some consecutive seconds. */
    record Span(Percentiles appendMs, Percentiles readMs, Percentiles usageMs, Percentiles groupLagMs) {
        @JsonProperty
        boolean withinLimit() {
            return appendMs.meetsLimit() && readMs.meetsLimit() && usageMs.worstWindowP99() <= USAGE_P99_LIMIT_MS
                    && groupLagMs.max() <= GROUP_LAG_LIMIT_MS;
        }
    }

    /** All parts' latencies, for each second. */
    private record Seconds(List<Latencies> appends, List<Latencies> reads, List<Latencies> usage,
            List<Latencies> deliveries, double missMs) {
        Span span(int from, int to) {
            return new Span(Percentiles.of(appends.subList(from, to), missMs),
                    Percentiles.of(reads.subList(from, to), missMs), Percentiles.of(usage.subList(from, to), missMs),
                    Percentiles.of(deliveries.subList(from, to), missMs));
        }

        List<Span> minutes() {
            return IntStream.iterate(0, from -> from < appends.size(), from -> from + MINUTE_SECONDS)
                    .mapToObj(from -> span(from, Math.min(from + MINUTE_SECONDS, appends.size()))).toList();
        }
    }

    /** The requests that were due in one second. The latencies are of those that were answered. */
    record Second(int second, long appends, long appendsMissed, double appendP50Ms, double appendP99Ms,
            double appendMaxMs, long reads, long readsMissed, double readP50Ms, double readP99Ms, double readMaxMs,
            long usage, long usageMissed, double usageP99Ms, double groupLagMs,
            @JsonInclude(JsonInclude.Include.NON_NULL) Stalls.@Nullable Stall stall) {
        static Second of(int second, Latencies appends, Latencies usage, Latencies reads, Latencies deliveries,
                Stalls.@Nullable Stall stall) {
            return new Second(second, appends.answers(), appends.misses(), appends.answeredMillis(50),
                    appends.answeredMillis(99), appends.answeredMillis(100), reads.answers(), reads.misses(),
                    reads.answeredMillis(50), reads.answeredMillis(99), reads.answeredMillis(100), usage.answers(),
                    usage.misses(), usage.answeredMillis(99), deliveries.answeredMillis(100), stall);
        }
    }

    /** @param parts of one run */
    static Report of(List<Measurement> parts, boolean withTimeline) {
        Measurement.Run run = parts.getFirst().run();
        List<Latencies> appends = bySecond(parts, Measurement::appends);
        List<Latencies> reads = bySecond(parts, Measurement::reads);
        List<Latencies> usage = bySecond(parts, Measurement::usage);
        Latencies allAppends = Latencies.sum(List.of(Latencies.sum(appends), Latencies.sum(usage)));
        Latencies allReads = Latencies.sum(reads);
        Latencies scans = Latencies.sum(parts.stream().map(Measurement::scans).toList());
        Latencies refusals = Latencies.sum(parts.stream().map(Measurement::refusals).toList());
        Map<String, Long> refused = byCode(parts, Measurement::failures);
        long unknown = Objects.requireNonNullElse(refused.remove(ErrorCode.OUTCOME_UNKNOWN.code()), 0L);
        long offered = allAppends.answers() + allAppends.misses();
        long acknowledged = offered - unknown - total(refused);
        long wrong = parts.stream().mapToLong(Measurement::wrong).sum();
        double rate = acknowledged / most(parts, Measurement::elapsedSeconds);
        List<Latencies> deliveries = bySecond(parts, Measurement::deliveries);
        Seconds seconds = new Seconds(appends, reads, usage, deliveries, run.timeoutMs());
        Span whole = seconds.span(0, appends.size());
        Map<String, Long> readsRefused = byCode(parts, Measurement::readFailures);
        Measurement.ServerUse server = parts.stream().map(Measurement::server).filter(Objects::nonNull).findFirst()
                .orElse(null);
        Map<Integer, Stalls.Stall> stalls = parts.stream().flatMap(part -> part.stalls().stream())
                .collect(Collectors.toMap(Stalls.Stall::second, stall -> stall, Stalls.Stall.LONGER));
        return new Report(offered, acknowledged, total(refused), unknown, wrong, round(rate), whole.appendMs(),
                whole.readMs(),
                round(most(parts, Measurement::longestStallMs)), server == null ? null : server.elections(),
                server == null ? null : server.handOvers(),
                server == null || acknowledged == 0 ? null : round(server.cores() * 1e6 / rate),
                wrong == 0 && whole.withinLimit(), refused,
                parts.stream().mapToLong(Measurement::duplicates).sum(), allReads.answers() + allReads.misses(),
                total(readsRefused), readsRefused, scans.answers() + scans.misses(),
                Percentiles.of(List.of(scans), run.timeoutMs()), whole.usageMs(), whole.groupLagMs(),
                Percentiles.of(List.of(refusals), 0),
                parts.stream().flatMap(part -> part.wrongExamples().stream()).toList(),
                round(most(parts, part -> part.generatorLagMs().stream().reduce(0.0, Math::max))),
                round(parts.stream().mapToDouble(Measurement::generatorCores).sum()), run, audit(parts),
                IntStream.range(0, withTimeline ? appends.size() : 0)
                        .mapToObj(
                                second -> Second.of(second, appends.get(second), usage.get(second), reads.get(second),
                                        deliveries.get(second), stalls.get(second)))
                        .toList(),
                withTimeline ? seconds.minutes() : List.of());
    }

    /** Whether the run is void: an answer was wrong, or the audit could not finish. */
    boolean failed() {
        return wrong > 0 || (audit != null && audit.unread() > 0);
    }

    private static Audit.@Nullable Outcome audit(List<Measurement> parts) {
        Audit.Outcome sum = new Audit.Outcome(0, 0, 0);
        for (Measurement part : parts) {
            Audit.Outcome one = part.audit();
            if (one == null) {
                return null;
            }
            sum = new Audit.Outcome(sum.streams() + one.streams(), sum.events() + one.events(),
                    sum.unread() + one.unread());
        }
        return sum;
    }

    private static List<Latencies> bySecond(List<Measurement> parts, Function<Measurement, List<Latencies>> kind) {
        return IntStream.range(0, kind.apply(parts.getFirst()).size())
                .mapToObj(second -> Latencies.sum(parts.stream().map(part -> kind.apply(part).get(second)).toList()))
                .toList();
    }

    private static Map<String, Long> byCode(List<Measurement> parts, Function<Measurement, Map<String, Long>> kind) {
        Map<String, Long> counts = new TreeMap<>();
        parts.forEach(part -> kind.apply(part).forEach((code, count) -> counts.merge(code, count, Long::sum)));
        return counts;
    }

    private static long total(Map<String, Long> counts) {
        return counts.values().stream().mapToLong(count -> count).sum();
    }

    private static double most(List<Measurement> parts, ToDoubleFunction<Measurement> value) {
        return parts.stream().mapToDouble(value).max().orElseThrow();
    }

    private static double round(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
