package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.Terminal;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What a history holds, and which promises it breaks.
 *
 * @param finished false if a load process did not reach the end of its audit
 * @param checked how many answers of each kind the verdict rests on
 * @param faults by kind; stalls and errors while two faults overlapped are under {@code mixed}
 */
public record Verdict(boolean passed, boolean finished, long seconds, Map<String, Long> checked, long faultCount,
        Map<String, Effect> faults, List<Violations.Broken> violations) {
    /** {@code clientErrors} counts the appends that the Java client gave up on. */
    public record Effect(long count, long longestStallMs, long clientErrors) {
        Effect plus(Effect other) {
            return new Effect(count + other.count, Math.max(longestStallMs, other.longestStallMs),
                    clientErrors + other.clientErrors);
        }
    }

    private static final String MIXED = "mixed";
    private static final String NONE = "none";

    public static Verdict of(History history, Duration skew) {
        List<Violations.Broken> violations = Checker.check(history, skew);
        List<Line.Append> appends = history.all(Line.Append.class);
        long micros = appends.stream().mapToLong(append -> append.call().end()).max().orElse(0)
                - appends.stream().mapToLong(append -> append.call().start()).min().orElse(0);
        return new Verdict(violations.isEmpty() && history.finished(), history.finished(), micros / 1_000_000,
                count(history), history.all(Line.Fault.class).stream().mapToLong(fault -> fault.kinds().size()).sum(),
                effects(history), violations);
    }

    private static Map<String, Long> count(History history) {
        List<Line.Fence> fences = history.all(Line.Fence.class);
        Set<String> tenants = history.tenants().keySet();
        Map<String, Long> counts = new TreeMap<>();
        Consumer<String> count = name -> counts.merge(name, 1L, Long::sum);
        PlannedWorkRules planned = new PlannedWorkRules(history);
        for (Line line : history.lines()) {
            String besideWork = planned.outcome(line);
            if (besideWork != null) {
                count.accept("calls_beside_planned_work_" + besideWork);
            }
            switch (line) {
                case Line.Append append -> {
                    count.accept("appends_" + outcome(append));
                    if (fences.stream().anyMatch(fence -> FenceRules.behind(fence, append.call()))) {
                        count.accept("appends_without_majority_" + outcome(append));
                    }
                }
                case Line.Read read -> count.accept(read.page() == null
                        ? "reads_refused"
                        : read.query().token() == null ? "reads_fresh" : "reads_with_token");
                case Line.Feed feed -> counts.merge(feed.scope().stream() != null
                        ? "stream_feed_events"
                        : tenants.contains(feed.scope().tenants()) ? "feed_events" : "all_tenant_feed_events",
                        (long) feed.events().size(), Long::sum);
                case Line.Position position -> count.accept(!position.call().ok()
                        ? "positions_refused"
                        : position.saves() ? "positions_saved" : "positions_loaded");
                case Line.Liar liar -> counts.merge("lies_told", liar.lies(), Long::sum);
                case Line.Forged forged -> counts.merge("forged_frames_rejected", forged.rejected(), Long::sum);
                case Line.Removal step ->
                    count.accept("removal_" + step.act().name().toLowerCase(Locale.ROOT) + "_" + step.call().code());
                case Line.Rewind _ -> count.accept("stale_position_saves");
                case Line.Export _ -> count.accept("exports");
                case Line.Probe _ -> count.accept("trespasses");
                case Line.Posted _ -> count.accept("transfers_read");
                case Line.Receipt _ -> count.accept("receipts");
                case Line.Copy _ -> count.accept("replica_stream_copies");
                case Line.Chain _ -> count.accept("replica_chains");
                default -> {
                }
            }
        }
        return counts;
    }

    private static String outcome(Line.Append append) {
        Call call = append.call();
        if (call.ok()) {
            return append.duplicate() ? "duplicate" : append.skipped() > 0 ? "partly_written" : "acknowledged";
        }
        if (call.failedWith(ErrorCode.VERSION_CONFLICT) || call.failedWith(ErrorCode.ID_CONFLICT)) {
            return "in_conflict";
        }
        return append.mayHaveWritten() ? "unknown" : "refused";
    }

    private static Map<String, Effect> effects(History history) {
        Map<String, Effect> effects = new TreeMap<>();
        TreeMap<Long, String> causes = new TreeMap<>(Map.of(0L, NONE));
        for (Line.Fault fault : history.all(Line.Fault.class)) {
            fault.kinds().forEach(kind -> effects.merge(kind, new Effect(1, 0, 0), Effect::plus));
            causes.put(fault.start(), fault.kinds().size() == 1 ? fault.kinds().getFirst() : MIXED);
        }
        // A fault is blamed until the next begins. A stall can start just before its cause, so its middle decides.
        for (Stalls.Stall stall : Stalls.longerThan(Duration.ofMillis(10), history)) {
            effects.merge(causeAt(causes, (stall.start() + stall.end()) / 2), new Effect(0, stall.millis(), 0),
                    Effect::plus);
        }
        for (Line.Append append : history.all(Line.Append.class)) {
            if (append.call().via() == Call.Via.CLIENT && append.call().inconclusive()) {
                effects.merge(causeAt(causes, (append.call().start() + append.call().end()) / 2), new Effect(0, 0, 1),
                        Effect::plus);
            }
        }
        return effects;
    }

    private static String causeAt(TreeMap<Long, String> causes, long time) {
        return Objects.requireNonNull(causes.floorEntry(time)).getValue();
    }

    public String text() {
        List<String> lines = new ArrayList<>();
        lines.add("%-20s %6s %14s %14s".formatted("fault", "count", "longest stall", "client errors"));
        faults.forEach((kind,
                effect) -> lines.add("%-20s %6s %14s %,14d".formatted(kind, effect.count() == 0 ? "" : effect.count(),
                        effect.longestStallMs() == 0 ? "-" : "%,d ms".formatted(effect.longestStallMs()),
                        effect.clientErrors())));
        lines.add("");
        checked.forEach((what, count) -> lines.add("%,12d %s".formatted(count, what.replace('_', ' '))));
        lines.add("");
        for (Violations.Broken broken : violations) {
            lines.add("VIOLATION (%s, %,d times): %s".formatted(broken.promise(), broken.count(),
                    broken.rule().meaning()));
            broken.examples().forEach(example -> lines.add("  " + Terminal.printable(example)));
        }
        if (!finished) {
            lines.add("The history stops before the end of its audit.");
        }
        lines.add("%s: %d faults in %d s, %d rules broken.".formatted(passed ? "Passed" : "FAILED", faultCount, seconds,
                violations.size()));
        return String.join("\n", lines);
    }
}
