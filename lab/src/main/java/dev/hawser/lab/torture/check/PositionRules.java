package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Line;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows one named position, which has one user: it must act as a register that never loses a save. */
final class PositionRules {
    private final Violations violations;
    /** The last state that a reply showed. */
    private long version;
    private @Nullable String cursor;
    /** Saves on top of that state whose outcome is unknown. At most one of them can land, at any time. */
    private final Set<@Nullable String> open = new HashSet<>();

    PositionRules(Violations violations) {
        this.violations = violations;
    }

    void next(Line.Position line) {
        Call call = line.call();
        if (call.ok()) {
            boolean same = line.version() == version && Objects.equals(line.cursor(), cursor);
            boolean next = line.version() == version + 1;
            if (!(line.saves() ? next : same || (next && open.contains(line.cursor())))) {
                violations.add(Rule.BAD_POSITION, line, "after version", version, "with", String.valueOf(cursor));
            }
            if (!same) {
                open.clear();
            }
            version = line.version();
            cursor = line.cursor();
        } else if (line.saves() && call.failedWith(ErrorCode.OUTCOME_UNKNOWN)) {
            open.add(line.cursor());
        } else if (call.failedWith(ErrorCode.VERSION_CONFLICT)) {
            if (open.isEmpty()) {
                violations.add(Rule.FALSE_CONFLICT, line);
            }
        } else if (!call.inconclusive()) {
            violations.add(Rule.WRONG_REFUSAL, line);
        }
    }
}
