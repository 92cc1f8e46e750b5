package dev.hawser.cli.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Request;
import dev.hawser.cli.torture.history.Call;
import dev.hawser.cli.torture.history.Item;
import dev.hawser.cli.torture.history.Line;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that a stream holds what was sent, once, whole and in real-time order, and that appends were told the truth. */
final class AppendRules {
    private final StreamLog log;
    private final Violations violations;

    AppendRules(StreamLog log, Violations violations) {
        this.log = log;
        this.violations = violations;
    }

    void check() {
        log.slots.forEach(this::checkSaved);
        Map<Item, Line.Append> calledNew = new HashMap<>();
        for (Line.Append append : log.appends) {
            Call call = append.call();
            if (call.ok() && append.duplicate()) {
                checkDuplicate(append);
            } else if (call.ok()) {
                Line.Append other = calledNew.put(append.items().getFirst(), append);
                if (other != null) {
                    violations.add(Rule.DOUBLED, "two attempts were both told that they wrote:", other, append);
                } else {
                    checkNew(append);
                }
            } else if (call.failedWith(ErrorCode.VERSION_CONFLICT)) {
                checkVersionConflict(append);
            } else if (call.failedWith(ErrorCode.ID_CONFLICT)) {
                checkIdConflict(append);
            } else if (!call.inconclusive() && !call.failedWith(ErrorCode.MISROUTED)) {
                violations.add(Rule.WRONG_REFUSAL, append);
            }
        }
    }

    private void checkSaved(long version, StreamLog.Slot slot) {
        List<Line.Append> writers = log.writersOf(slot.item);
        if (writers.isEmpty()) {
            List<Line.Append> failed = log.attemptsWith(slot.item.id()).stream()
                    .filter(append -> append.items().contains(slot.item)).toList();
            violations.add(failed.isEmpty() ? Rule.INVENTED : Rule.FAILED_BUT_SAVED, log.name, "version", version,
                    slot.item, failed);
            return;
        }
        // Attempts that share an event are repeats of one append, so they share all their events.
        List<Item> items = writers.getFirst().items();
        long first = version - items.indexOf(slot.item);
        for (int i = 0; i < items.size(); i++) {
            StreamLog.Slot sibling = log.slots.get(first + i);
            if (first < 1 || (sibling != null && !sibling.item.equals(items.get(i)))) {
                violations.add(Rule.TORN, "version", version, "belongs to", writers.getFirst());
            }
        }
        List<Line.Append> fitting = writers.stream()
                .filter(append -> append.expected() == Request.Append.ANY_VERSION || append.expected() == first - 1)
                .toList();
        if (fitting.isEmpty()) {
            violations.add(Rule.CONDITION_IGNORED, "saved at version", first, writers);
        } else if (fitting.stream().allMatch(append -> log.timeline.beyond(first - 1, append.call()) != null)) {
            violations.add(Rule.REORDERED, "saved at version", first, "after",
                    String.valueOf(log.timeline.beyond(first - 1, fitting.getFirst().call())), fitting);
        }
    }

    private void checkNew(Line.Append append) {
        if (append.expected() != Request.Append.ANY_VERSION && append.expected() != append.firstVersion() - 1) {
            violations.add(Rule.CONDITION_IGNORED, append);
        }
        Timeline.Sighting earlier = log.timeline.beyond(append.firstVersion() - 1, append.call());
        if (earlier != null) {
            violations.add(Rule.REORDERED, append, "began after", earlier);
        }
    }

    /** Only a direct attempt is known to be a single one: the client and the HTTP server repeat by themselves. */
    private void checkDuplicate(Line.Append append) {
        if (append.call().via() == Call.Via.DIRECT && log.writersOf(append.items().getFirst()).stream()
                .allMatch(other -> other.equals(append) || log.timeline.precedes(append.call(), other.call()))) {
            violations.add(Rule.FALSE_DUPLICATE, append);
        }
    }

    private void checkVersionConflict(Line.Append append) {
        Item first = append.items().getFirst();
        if (append.expected() == Request.Append.ANY_VERSION || append.expected() == append.version()) {
            violations.add(Rule.FALSE_CONFLICT, append);
        } else if (log.holds(first) && log.versionOf(first.id()) <= append.version()) {
            violations.add(Rule.FALSE_CONFLICT, "a repeat of version", log.versionOf(first.id()), append);
        }
        Timeline.Sighting earlier = log.timeline.beyond(append.version(), append.call());
        if (earlier != null) {
            violations.add(Rule.STALE, append, "began after", earlier);
        }
    }

    /** Some id of the append must be in the log under other content, sent before this answer came. */
    private void checkIdConflict(Line.Append append) {
        boolean borneOut = append.items().stream().anyMatch(item -> {
            StreamLog.Slot slot = log.slots.get(log.versionOf(item.id()));
            return slot != null && !slot.item.equals(item) && log.writersOf(slot.item).stream()
                    .anyMatch(other -> !log.timeline.precedes(append.call(), other.call()));
        });
        if (!borneOut) {
            violations.add(Rule.FALSE_CONFLICT, append);
        }
    }
}
