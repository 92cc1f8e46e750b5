package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Line.Removal.Act;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that a stream went only by an order that no hold stopped, and then stayed away. */
record RemovalRules(List<Line.Removal> steps, Violations violations) {
    static void check(History history, Violations violations) {
        history.all(Line.Removal.class).stream().collect(Collectors.groupingBy(Line.Removal::stream)).values()
                .forEach(steps -> steps.forEach(new RemovalRules(steps, violations)::check));
    }

    private void check(Line.Removal step) {
        Call call = step.call();
        if (showsRemoved(step)) {
            List<Call> orders = calls(Act.ORDER).filter(
                    order -> order.start() <= call.end() && (order.ok() || order.failedWith(ErrorCode.OUTCOME_UNKNOWN)))
                    .toList();
            if (orders.isEmpty()) {
                violations.add(Rule.REMOVED_UNORDERED, step);
            } else if (orders.stream().allMatch(order -> isHeld(order.start(), call.end()))
                    || wasReadUnderHold(call.end())) {
                violations.add(Rule.HOLD_IGNORED, step);
            }
        } else if (step.act() == Act.READ && !call.ok() && !call.inconclusive()) {
            violations.add(Rule.LOST, step);
        } else if (call.ok() && (step.act() == Act.READ || step.act() == Act.FOUND)
                && steps.stream().anyMatch(earlier -> showsRemoved(earlier) && earlier.call().end() < call.start())) {
            violations.add(step.act() == Act.READ ? Rule.CAME_BACK : Rule.NOT_GONE, step);
        }
    }

    private static boolean showsRemoved(Line.Removal step) {
        return (step.act() == Act.ORDER && step.call().ok())
                || (step.act() == Act.READ && step.call().failedWith(ErrorCode.ERASED));
    }

    /** Then an order that was still under way when the hold was acknowledged has lost the race. */
    private boolean wasReadUnderHold(long until) {
        return calls(Act.READ).anyMatch(read -> read.ok() && isHeld(read.start(), until));
    }

    private boolean isHeld(long from, long to) {
        return calls(Act.HOLD).anyMatch(hold -> hold.ok() && hold.end() < from)
                && calls(Act.RELEASE).noneMatch(release -> release.start() <= to);
    }

    private Stream<Call> calls(Act act) {
        return steps.stream().filter(step -> step.act() == act).map(Line.Removal::call);
    }
}
