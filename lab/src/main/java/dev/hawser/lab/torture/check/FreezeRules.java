package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Line;
import java.util.List;

/** Checks that a freeze held from when its command returned, refused nothing else, and still answered retries. */
record FreezeRules(List<Line.Freeze> freezes, Violations violations) {
    void check(StreamLog log) {
        List<Line.Freeze> own = freezes.stream().filter(freeze -> freeze.tenant().equals(log.name.tenant())).toList();
        for (Line.Append append : log.appends) {
            Call call = append.call();
            if (call.failedWith(ErrorCode.FROZEN) && (repeatsAcknowledged(log, append)
                    || own.stream().noneMatch(freeze -> call.end() > freeze.start() && call.start() < freeze.end()))) {
                violations.add(Rule.WRONG_REFUSAL, append);
            }
        }
        for (Line.Freeze freeze : own) {
            for (StreamLog.Slot slot : log.slots.values()) {
                List<Line.Append> writers = log.writersOf(slot.item);
                if (slot.witness.end() < freeze.lifting() && !writers.isEmpty()
                        && writers.stream().allMatch(writer -> writer.call().start() > freeze.holds())) {
                    violations.add(Rule.FREEZE_IGNORED, freeze, slot.item, writers);
                }
            }
        }
    }

    private static boolean repeatsAcknowledged(StreamLog log, Line.Append append) {
        return append.items().stream().allMatch(item -> log.attemptsWith(item.id()).stream()
                .anyMatch(earlier -> earlier.call().ok() && earlier.call().end() < append.call().start()));
    }
}
