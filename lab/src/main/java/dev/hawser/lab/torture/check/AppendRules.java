package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Request;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Item;
import dev.hawser.lab.torture.history.Line;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks that a stream holds what was sent, once, whole and in real-time order, and that appends were told the truth. */
final class AppendRules {
    private final StreamLog log;
    private final Violations violations;
    /** Every version below this one was seen. */
    private final long firstUnseen;

    AppendRules(StreamLog log, Violations violations) {
        this.log = log;
        this.violations = violations;
        firstUnseen = LongStream.iterate(1, version -> version + 1).filter(version -> !log.slots.containsKey(version))
                .findFirst().orElseThrow();
    }

    void check() {
        log.slots.forEach(this::checkSaved);
        Map<Item, Line.Append> calledNew = new HashMap<>();
        for (Line.Append append : log.appends) {
            Call call = append.call();
            if (call.ok()) {
                checkRepeated(append);
                Line.Append other = null;
                for (Item item : append.written()) {
                    other = calledNew.getOrDefault(item, other);
                    calledNew.put(item, append);
                }
                if (other != null) {
                    violations.add(Rule.DOUBLED, "two attempts were both told that they wrote:", other, append);
                } else if (!append.duplicate()) {
                    checkNew(append);
                }
            } else if (call.failedWith(ErrorCode.VERSION_CONFLICT)) {
                checkVersionConflict(append);
            } else if (call.failedWith(ErrorCode.ID_CONFLICT)) {
                checkIdConflict(append);
            } else if (call.failedWith(ErrorCode.SKIPPED)) {
                checkSkipped(append);
            } else if (!call.inconclusive() && !call.failedWith(ErrorCode.MISROUTED)
                    && !call.failedWith(ErrorCode.FROZEN)) {
                violations.add(Rule.WRONG_REFUSAL, append);
            }
        }
    }

    /** The append that its batch put before it on this stream must have failed, in the same call. */
    private void checkSkipped(Line.Append append) {
        Call call = append.call();
        String earlierId = log.earlierInBatch.get(append.items().getFirst().id());
        if (earlierId == null || log.attemptsWith(earlierId).stream().map(Line.Append::call).noneMatch(
                earlier -> !earlier.ok() && earlier.source() == call.source() && earlier.start() == call.start())) {
            violations.add(Rule.WRONG_REFUSAL, "no failure came before it in a batch:", append);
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
        if (slot.metadataWitness != null && writers.stream().flatMap(append -> append.items().stream())
                .noneMatch(item -> item.equals(slot.item) && item.metadataSum() == slot.item.metadataSum())) {
            violations.add(Rule.WRONG_METADATA, log.name, "version", version, slot.item, writers);
        }
        // Attempts that share an event may group it with different others. One of them must explain where it is.
        List<Line.Append> fitting = writers.stream().filter(append -> append.expected() == Request.Append.ANY_VERSION
                || append.expected() == version - append.items().indexOf(slot.item) - 1).toList();
        List<Line.Append> timely = log.timelyWritersOf(version, slot.item);
        if (fitting.isEmpty()) {
            violations.add(Rule.CONDITION_IGNORED, "saved at version", version, writers);
        } else if (Collections.disjoint(fitting, timely)) {
            violations.add(Rule.REORDERED, "saved at version", version, "after",
                    String.valueOf(log.timeline.beyond(version - 1, fitting.getFirst().call())), fitting);
        } else if (timely.stream().noneMatch(append -> isWhole(append.items(), slot.item, version))) {
            violations.add(Rule.TORN, "version", version, "belongs to", timely);
        }
    }

    /** Whether the events before this one can be earlier in the stream, and those after it follow at once. */
    private boolean isWhole(List<Item> items, Item item, long version) {
        int at = items.indexOf(item);
        for (int i = at + 1; i < items.size(); i++) {
            StreamLog.Slot sibling = log.slots.get(version + i - at);
            if (sibling != null && !sibling.item.equals(items.get(i))) {
                return false;
            }
        }
        return mayPrecede(items.subList(0, at), version);
    }

    /** Whether the stream can hold these events, in this order, below a version. */
    private boolean mayPrecede(List<Item> items, long version) {
        long below = version;
        for (Item item : items.reversed()) {
            if (log.holds(item) ? log.versionOf(item.id()) >= below : firstUnseen >= below) {
                return false;
            }
            below = log.holds(item) ? log.versionOf(item.id()) : below;
        }
        return true;
    }

    private void checkNew(Line.Append append) {
        if (append.expected() != Request.Append.ANY_VERSION
                && !startsAfterExpected(append, append.items().size(), append.version())) {
            violations.add(Rule.CONDITION_IGNORED, append);
        }
        Timeline.Sighting earlier = log.timeline.beyond(append.version() - append.written().size(), append.call());
        if (earlier != null) {
            violations.add(Rule.REORDERED, append, "began after", earlier);
        }
    }

    /** Whether the first {@code count} events can follow the expected version at once, and end at {@code head}. */
    private boolean startsAfterExpected(Line.Append append, int count, long head) {
        return append.expected() + count == head && IntStream.range(0, count).allMatch(i -> {
            long seenAt = log.versionOf(append.items().get(i).id());
            return seenAt == 0 || seenAt == append.expected() + 1 + i;
        });
    }

    /** Checks the events that an acknowledgement says were already there. */
    private void checkRepeated(Line.Append append) {
        List<Item> items = append.items();
        int repeated = items.size() - append.written().size();
        int unplaced = Math.min(repeated, items.size() - 1);
        // Only the Java client may report its own retry as a duplicate. Over HTTP that outcome is unknown.
        boolean firstAttempt = append.call().via() != Call.Via.CLIENT && items.subList(0, repeated).stream()
                .anyMatch(item -> log.writersOf(item).stream()
                        .allMatch(other -> other.equals(append) || log.timeline.precedes(append.call(), other.call())));
        if (firstAttempt || !mayPrecede(items.subList(0, unplaced), append.version() - (items.size() - 1 - unplaced))) {
            violations.add(Rule.FALSE_DUPLICATE, append);
        }
    }

    private void checkVersionConflict(Line.Append append) {
        int present = (int) append.items().stream()
                .takeWhile(item -> log.holds(item) && log.versionOf(item.id()) <= append.version()).count();
        if (present == append.items().size()) {
            violations.add(Rule.FALSE_CONFLICT, "a repeat of what was there:", append);
        } else if (append.expected() == Request.Append.ANY_VERSION
                || startsAfterExpected(append, present, append.version())) {
            violations.add(Rule.FALSE_CONFLICT, append);
        }
        Timeline.Sighting earlier = log.timeline.beyond(append.version(), append.call());
        if (earlier != null) {
            violations.add(Rule.STALE, append, "began after", earlier);
        }
    }

    /**
     * Some id of the append must be in the log, sent before this answer came, and either under other content or without
     * the events that the append puts before it.
     */
    private void checkIdConflict(Line.Append append) {
        List<Item> items = append.items();
        boolean borneOut = IntStream.range(0, items.size()).anyMatch(i -> {
            long version = log.versionOf(items.get(i).id());
            StreamLog.Slot slot = log.slots.get(version);
            return slot != null && (!slot.item.equals(items.get(i)) || !mayPrecede(items.subList(0, i), version))
                    && log.writersOf(slot.item).stream()
                            .anyMatch(other -> !log.timeline.precedes(append.call(), other.call()));
        });
        if (!borneOut) {
            violations.add(Rule.FALSE_CONFLICT, append);
        }
    }
}
