package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.engine.history.History;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    /** Reads for one turn, since each id may be in a large entry or in a slow archive. Returns whether all are compared. */
    boolean advance(History history) {
        List<byte[]> ids = unsequenced.eventIds();
        for (int first = compared; compared < unsequenced.eventKeys().size(); compared++) {
            if (compared > first && history.hasHadItsTurn()) {
                return false;
            }
            long index = history.findEvent(shard, unsequenced.streamKey(), unsequenced.eventKeys().get(compared),
                    ids.get(compared));
            if (index == 0 || index > committed) {
                firstNew = Math.min(firstNew, compared);
            } else {
                compareWith(Pages.indexed(shard, history.view(shard, index)));
            }
        }
        return true;
    }

    private void compareWith(EntryView entry) {
        Id128 key = unsequenced.eventKeys().get(compared);
        int section = IntStream.range(0, entry.sections())
                .filter(each -> entry.stream(each).equals(unsequenced.stream()) && entry.placeOf(each, key) >= 0
                        && entry.tenantId().equals(unsequenced.tenantId()))
                .findFirst().orElseThrow(() -> new DamagedException(shard, 0));
        Event event = unsequenced.events().get(compared);
        long version = entry.firstVersion(section) + entry.placeOf(section, key);
        Event stored = entry.remains(section) == Remains.EVENTS ? entry.stored(section, version).event() : null;
        if (stored == null
                ? !mayRepeat(event, entry.dataBytes(section))
                : !repeats(unsequenced, compared, stored)
                        || (comparesMetadata && !Arrays.equals(event.metadata(), stored.metadata()))) {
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

    /** Whether one of a retry's events has the content of the stored one with its id. */
    static boolean repeats(UnsequencedAppend retry, int at, Event stored) {
        Event event = retry.events().get(at);
        return PositionSaves.isSave(retry) ? PositionSaves.repeats(event, stored) : event.repeats(stored);
    }

    /** The same once that is purged. Only its append's size is left to go by, and that had metadata and white space in it. */
    static boolean mayRepeat(Event event, int purgedBytes) {
        return event.leastSize() <= purgedBytes;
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
