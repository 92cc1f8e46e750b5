package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.engine.history.History;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares an append with the committed events that have its ids. However they were grouped, they must be its first
 * events, with the same content and in the same order. Anything else is a conflict, which no later entry can undo.
 * It waits for the disk, so it never runs on the loop.
 */
final class Overlap {
    /** How far a comparison has come with no conflict. Committed entries never change, so a retry can go on from it. */
    record Progress(long committed, int compared, int firstNew, @Nullable StoredPrefix prefix) {}

    private static final int NAMED_IDS = 5;

    private final int shard;
    private long committed;
    private final UnsequencedAppend unsequenced;
    private final boolean comparesMetadata;
    private final List<String> changed = new ArrayList<>();
    private final List<String> misplaced = new ArrayList<>();
    private @Nullable StoredPrefix prefix;
    private int compared;
    private int firstNew;
    /** The id that the append puts before the first misplaced one. */
    private String overtaken = "";

    /**
     * @param committed entries after it are ignored, so that all the lookups see one state of the log
     * @param prefix the events that came before this append's in the request, and are known to be stored
     */
    Overlap(int shard, long committed, UnsequencedAppend unsequenced, @Nullable StoredPrefix prefix,
            boolean comparesMetadata) {
        this.shard = shard;
        this.comparesMetadata = comparesMetadata;
        this.committed = committed;
        this.unsequenced = unsequenced;
        this.prefix = prefix;
        firstNew = unsequenced.eventKeys().size();
    }

    Progress progress() {
        return new Progress(committed, compared, firstNew, prefix);
    }

    /** Only for the same events as that comparison had. */
    void resume(Progress earlier) {
        committed = earlier.committed;
        compared = earlier.compared;
        firstNew = earlier.firstNew;
        prefix = earlier.prefix;
    }

    /**
     * Reads about a page of entries, since each id may be in a large one, or less from a slow archive. Returns whether all
     * are compared.
     */
    boolean advance(History history) {
        List<byte[]> ids = unsequenced.eventIds();
        Entry entry = null;
        int first = compared;
        for (long bytes = 0; compared < unsequenced.eventKeys().size(); compared++) {
            if (compared > first && history.isSlow()) {
                return false;
            }
            long index = history.findEvent(shard, unsequenced.streamKey(), unsequenced.eventKeys().get(compared),
                    ids.get(compared));
            if (index == 0 || index > committed) {
                firstNew = Math.min(firstNew, compared);
                continue;
            }
            if (entry == null || entry.index() != index) {
                if (bytes >= Limits.PAGE_BYTES) {
                    return false;
                }
                entry = Pages.entry(history, shard, index);
                bytes += entry.body().weight();
            }
            compareWith(entry);
        }
        return true;
    }

    private void compareWith(Entry entry) {
        Id128 key = unsequenced.eventKeys().get(compared);
        EventBatch eventBatch = entry.body().sections().stream()
                .filter(section -> section.placeOf(unsequenced.streamKey(), key) >= 0)
                .findFirst().orElseThrow(() -> new DamagedException(shard, 0));
        int place = eventBatch.unsequenced().eventKeys().indexOf(key);
        Event event = unsequenced.events().get(compared);
        long version = eventBatch.firstVersion() + place;
        if (!repeats(event, eventBatch, place) || (comparesMetadata && !hasMetadataOf(event, eventBatch, place))) {
            changed.add(event.id());
        } else if (firstNew < compared) {
            misplace(event, unsequenced.events().get(firstNew).id());
        } else if (prefix == null) {
            prefix = new StoredPrefix(1, version, version, event.id(), entry.position());
        } else if (version < prefix.lastVersion()) {
            misplace(event, prefix.lastId());
        } else {
            prefix = new StoredPrefix(prefix.count() + 1, prefix.firstVersion(), version, event.id(), entry.position());
        }
    }

    /** Whether an event has the content of the stored one with its id. Once that is purged, the id alone decides. */
    static boolean repeats(Event event, EventBatch stored, int place) {
        if (stored.hasStubs()) {
            return true;
        }
        Event first = stored.unsequenced().events().get(place);
        return PositionSaves.isSave(stored.unsequenced()) ? PositionSaves.repeats(event, first) : event.repeats(first);
    }

    private static boolean hasMetadataOf(Event event, EventBatch stored, int place) {
        return stored.hasStubs()
                || Arrays.equals(event.metadata(), stored.unsequenced().events().get(place).metadata());
    }

    private void misplace(Event event, String after) {
        overtaken = misplaced.isEmpty() ? after : overtaken;
        misplaced.add(event.id());
    }

    Reply.@Nullable Failure conflict() {
        if (!changed.isEmpty()) {
            return Reply.Failure.of(ErrorCode.ID_CONFLICT,
                    "the stream already has " + named(changed) + " with other content");
        }
        return misplaced.isEmpty()
                ? null
                : Reply.Failure.of(ErrorCode.ID_CONFLICT,
                        "the stream already has " + named(misplaced) + ", but not after '"
                                + overtaken + "' as in this append; a retry must keep the order of its events");
    }

    private static String named(List<String> ids) {
        return (ids.size() == 1 ? "the id " : "the ids ")
                + ids.stream().limit(NAMED_IDS).map(id -> "'" + id + "'").collect(Collectors.joining(", "))
                + (ids.size() > NAMED_IDS ? " and " + (ids.size() - NAMED_IDS) + " more" : "");
    }

    /** Null only if the replica has been dropped, and with it the ids. */
    @Nullable
    StoredPrefix prefix() {
        return prefix;
    }

    /** The events that follow the prefix, or null if there are none. */
    @Nullable
    UnsequencedAppend rest() {
        return firstNew == unsequenced.eventKeys().size() ? null : unsequenced.from(firstNew);
    }
}
