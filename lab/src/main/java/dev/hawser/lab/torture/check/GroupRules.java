package dev.hawser.lab.torture.check;

import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Seen;
import dev.hawser.lab.torture.history.StreamName;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A group may handle an event again, but never before every earlier one of its stream. Its late saves are refused. */
final class GroupRules {
    private GroupRules() {}

    /** A worker records a batch before it can save it, so the history's order is enough. */
    static void check(History history, Violations violations) {
        Map<String, Map<StreamName, Long>> groups = new HashMap<>();
        for (Line.Handled batch : history.all(Line.Handled.class)) {
            if (!batch.call().ok() && !batch.call().inconclusive()) {
                violations.add(Rule.WRONG_REFUSAL, batch);
            }
            Map<StreamName, Long> reached = groups.computeIfAbsent(batch.group(), _ -> new HashMap<>());
            for (Seen event : batch.events()) {
                StreamName stream = Objects.requireNonNull(event.stream());
                long before = reached.getOrDefault(stream, 0L);
                if (event.version() > before + 1) {
                    violations.add(Rule.SKIPPED, batch.group(), "got", event, "after version", before, batch.call());
                }
                reached.put(stream, Math.max(before, event.version()));
            }
        }
        history.all(Line.LateSave.class).stream().filter(Line.LateSave::taken)
                .forEach(save -> violations.add(Rule.UNFENCED, save));
    }
}
