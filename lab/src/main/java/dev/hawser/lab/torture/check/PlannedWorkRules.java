package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no append or read failed, through the Java client or HTTPS, while only planned work was under way. A single
 * attempt on a client port may: its caller is meant to try again.
 */
final class PlannedWorkRules {
    /** After this long a node gives up on a call that it has passed on. */
    private static final long FORWARDING_MICROS = 5_000_000;
    /** A backlog grows for two seconds before anything is shed. */
    private static final long BACKLOG_MICROS = 3_000_000;

    private final List<Line.Planned> planned;
    private final List<Line.Crowded> crowded;

    PlannedWorkRules(History history) {
        planned = history.all(Line.Planned.class);
        crowded = history.all(Line.Crowded.class);
    }

    void check(Line line, Violations violations) {
        Call call = callOf(line);
        Line.Planned work = call == null ? null : during(call);
        if (call != null && work != null && call.inconclusive() && !isCutOff(line, work) && !isShed(call, work)) {
            violations.add(Rule.DISTURBED, line, "during", work);
        }
    }

    /** What a verdict counts the line as, if these rules judge it. */
    @Nullable
    String outcome(Line line) {
        Call call = callOf(line);
        Line.Planned work = call == null ? null : during(call);
        if (call == null || work == null) {
            return null;
        }
        return !call.inconclusive()
                ? "answered"
                : isCutOff(line, work)
                        ? "cut_off_by_an_eviction"
                        : isShed(call, work) ? "shed_by_a_full_machine" : "failed";
    }

    private static @Nullable Call callOf(Line line) {
        return switch (line) {
            case Line.Append append -> append.call();
            case Line.Read read -> read.call();
            default -> null;
        };
    }

    private Line.@Nullable Planned during(Call call) {
        return planned.stream().filter(work -> work.start() < call.start() && call.start() < work.end()
                && (call.via() == Call.Via.CLIENT
                        || (call.via() == Call.Via.HTTP && work.https().contains(call.node()))))
                .findFirst().orElse(null);
    }

    /**
     * A node may not believe the evicted leader's answer to an append that it passed on. When it asks the next leader, it
     * cannot tell its own first try from an earlier request. That takes an election, not all of the node's time.
     */
    private static boolean isCutOff(Line line, Line.Planned work) {
        return work.evicting() && line instanceof Line.Append append && append.call().via() == Call.Via.HTTP
                && append.call().failedWith(ErrorCode.OUTCOME_UNKNOWN)
                && append.call().end() - append.call().start() < FORWARDING_MICROS;
    }

    /** When the work's first phase began. Each ends as the next starts. */
    private long began(Line.Planned phase) {
        return planned.stream().filter(earlier -> earlier.start() < phase.start() && earlier.end() == phase.start())
                .findFirst().map(this::began).orElse(phase.start());
    }

    /**
     * A machine that is too small for the load may refuse some of it, unless it was the work that filled it. It may also
     * pause a leader until it is deposed, and then a node cannot tell an HTTPS caller what became of its append.
     */
    private boolean isShed(Call call, Line.Planned work) {
        long began = began(work);
        boolean wasFull = crowded.stream().anyMatch(time -> time.end() <= began && time.end() > began - BACKLOG_MICROS);
        return (call.failedWith(ErrorCode.OVERLOADED)
                || (call.via() == Call.Via.HTTP && ((work.deposed() && call.failedWith(ErrorCode.OUTCOME_UNKNOWN))
                        || call.end() - call.start() >= FORWARDING_MICROS)))
                && crowded.stream().anyMatch(time -> (wasFull || time.fromOutside()) && time.start() < call.end()
                        && time.end() > call.start() - BACKLOG_MICROS);
    }
}
