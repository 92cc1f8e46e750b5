package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks that the Java client gave up on no append while only an operator's planned work was under way. */
final class PlannedWorkRules {
    private static final Set<String> PLANNED = Set.of("move", "drain", "add", "rotate", "rotate-authority");

    private PlannedWorkRules() {}

    static void check(History history, Violations violations) {
        TreeMap<Long, Line.Fault> faults = new TreeMap<>();
        history.all(Line.Fault.class).forEach(fault -> faults.put(fault.start(), fault));
        for (Line.Append append : history.all(Line.Append.class)) {
            Call call = append.call();
            // A machine that is too small for the rate says "overloaded", with or without such work.
            if (call.via() == Call.Via.CLIENT && call.inconclusive() && !call.failedWith(ErrorCode.OVERLOADED)) {
                Map.Entry<Long, Line.Fault> last = faults.floorEntry(call.end());
                if (last != null && last.getKey() < call.start() && call.start() < last.getValue().end()
                        && PLANNED.containsAll(last.getValue().kinds())) {
                    violations.add(Rule.DISTURBED, append, "during", last.getValue());
                }
            }
        }
    }
}
