package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Item;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Seen;
import dev.hawser.lab.torture.history.StreamName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One stream, pieced together from every reply about it. Replies that cannot both be true are violations. */
final class StreamLog {
    /** What is at one version, and the first reply that said so. */
    static final class Slot {
        Item item;
        /** A reply that gave the item's metadata too, which the answer to a repeat does not. */
        @Nullable
        Call metadataWitness;
        Call witness;
        boolean acknowledged;
        boolean read;
        long index;

        Slot(Item item, Call witness) {
            this.item = item;
            this.witness = witness;
        }
    }

    final StreamName name;
    final Timeline timeline;
    final List<Line.Append> appends = new ArrayList<>();
    /** For the first id of an append in a batch, the last id of the stream's append before it. */
    final Map<String, String> earlierInBatch = new HashMap<>();
    final List<Line.Read> reads = new ArrayList<>();
    final NavigableMap<Long, Slot> slots = new TreeMap<>();

    private final Map<String, Long> versions = new HashMap<>();
    private final Map<String, List<Line.Append>> byId = new HashMap<>();
    private final Violations violations;

    StreamLog(StreamName name, long skewMicros, Violations violations) {
        this.name = name;
        this.timeline = new Timeline(skewMicros);
        this.violations = violations;
    }

    void add(Line.Append append) {
        appends.add(append);
        append.items().forEach(item -> byId.computeIfAbsent(item.id(), _ -> new ArrayList<>(1)).add(append));
        if (append.call().ok()) {
            // Events that were already there may lie anywhere, so a duplicate gives the place of its last one only.
            List<Item> placed = append.duplicate() ? List.of(append.items().getLast()) : append.written();
            for (int i = 0; i < placed.size(); i++) {
                Slot slot = place(append.version() - placed.size() + 1 + i, placed.get(i), append.call(), true);
                if (!append.duplicate()) {
                    fixMetadata(slot, placed.get(i), append.call());
                }
            }
        } else if (append.call().failedWith(ErrorCode.VERSION_CONFLICT)) {
            timeline.add(append.version(), append.call());
        }
    }

    void add(Seen event, Call call) {
        Slot slot = place(event.version(), event.item(), call, false);
        slot.read = true;
        fixMetadata(slot, event.item(), call);
        if (event.index() != 0) {
            if (slot.index != 0 && slot.index != event.index()) {
                violations.add(Rule.FORK, name, event, "was also at index", slot.index, call);
            }
            slot.index = event.index();
        }
    }

    private void fixMetadata(Slot slot, Item item, Call call) {
        if (!slot.item.equals(item)) {
            return;
        }
        if (slot.metadataWitness == null) {
            slot.item = item;
            slot.metadataWitness = call;
        } else if (slot.item.metadataSum() != item.metadataSum()) {
            violations.add(Rule.WRONG_METADATA, name, slot.item, "for", slot.metadataWitness, "and", item, "for", call);
        }
    }

    private Slot place(long version, Item item, Call call, boolean acknowledges) {
        timeline.add(version, call);
        Slot slot = slots.computeIfAbsent(version, _ -> new Slot(item, call));
        if (!slot.item.equals(item)) {
            violations.add(slot.acknowledged || acknowledges ? Rule.LOST : Rule.FORK, name, "version", version, "is",
                    slot.item, "for", slot.witness, "and", item, "for", call);
            return slot;
        }
        Long other = versions.putIfAbsent(item.id(), version);
        if (other != null && other != version) {
            violations.add(Rule.DOUBLED, name, item, "is at versions", other, "and", version, call);
        }
        slot.acknowledged |= acknowledges;
        if (call.end() < slot.witness.end()) {
            slot.witness = call;
        }
        return slot;
    }

    long digestThrough(long version) {
        long digest = 0;
        for (Slot slot : slots.headMap(version, true).values()) {
            digest = slot.item.after(digest);
        }
        return digest;
    }

    /** Every attempt that carried this id, with any content. */
    List<Line.Append> attemptsWith(String id) {
        return byId.getOrDefault(id, List.of());
    }

    /** The attempts that may have saved this very event. */
    List<Line.Append> writersOf(Item item) {
        return attemptsWith(item.id()).stream()
                .filter(append -> append.mayHaveWritten() && append.items().contains(item)).toList();
    }

    /** The writers of a slot's event that did not begin after the slot had been seen. */
    List<Line.Append> timelyWritersOf(long version, Item item) {
        return writersOf(item).stream().filter(append -> timeline.beyond(version - 1, append.call()) == null).toList();
    }

    /** Where an id was seen, or 0. */
    long versionOf(String id) {
        return versions.getOrDefault(id, 0L);
    }

    /** Whether this very event was seen in the stream. */
    boolean holds(Item item) {
        Slot slot = slots.get(versionOf(item.id()));
        return slot != null && slot.item.equals(item);
    }
}
