package dev.hawser.lab.torture.check;

import dev.hawser.lab.torture.history.Line;
import java.util.List;

/** Checks that an export verifies, and holds each stream whole, at least as far as it was known when it began. */
final class ExportRules {
    private ExportRules() {}

    static void check(Line.Export export, List<StreamLog> logs, Violations violations) {
        if (export.problem() != null) {
            violations.add(Rule.BAD_EXPORT, export.tenant(), export.problem(), export.call());
            return;
        }
        for (StreamLog log : logs) {
            Line.Exported held = export.streams().getOrDefault(log.name.name(), Line.Exported.NOTHING);
            if (log.digestThrough(held.through()) != held.digest()) {
                violations.add(Rule.BAD_EXPORT, log.name, "differs from", held, export.call());
            }
            Timeline.Sighting earlier = log.timeline.beyond(held.through(), export.call());
            if (earlier != null) {
                violations.add(Rule.STALE, "an export of", log.name, "ends at", held.through(), export.call(), "after",
                        earlier);
            }
        }
    }
}
