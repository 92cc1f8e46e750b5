package dev.hawser.engine.loop;

import dev.hawser.api.ErrorCode;
import dev.hawser.peer.gate.Rejections;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** What a node has done since it started. Thread-safe. */
public final class Counters {
    /** The things counted. */
    public enum Kind {
        /** Appends that this node led to a commit. */
        APPENDS, DUPLICATES, READS, FEED_PAGES,
        /** Entries written to this node's log, as leader or follower. */
        ENTRIES_STORED, BYTES_STORED, FLUSHES, SEALS, FRAMES_SENT, CATCH_UP_BYTES_SENT, ENTRIES_REPAIRED,
        /** Those of the stored bytes that were over ten minutes old, or from before this node started. */
        HISTORY_BYTES_STORED,
        /** Terms won: at the request of the leader before, or otherwise. */
        HAND_OVERS_TAKEN, ELECTIONS_WON,
        /** Peers' frames dropped unread. */
        FRAMES_RATIONED,
        /** Charged to the {@link Budget}. */
        BACKGROUND_NANOS
    }

    private final Map<Kind, LongAdder> counts = new EnumMap<>(Kind.class);
    private final Map<ErrorCode, LongAdder> refusals = new EnumMap<>(ErrorCode.class);
    private final Rejections rejections = new Rejections();

    Counters() {
        Arrays.stream(Kind.values()).forEach(kind -> counts.put(kind, new LongAdder()));
        Arrays.stream(ErrorCode.values()).forEach(code -> refusals.put(code, new LongAdder()));
    }

    public long get(Kind kind) {
        return Objects.requireNonNull(counts.get(kind)).sum();
    }

    /** Clients' requests refused with this code. */
    public long refused(ErrorCode code) {
        return Objects.requireNonNull(refusals.get(code)).sum();
    }

    /** Peers' messages refused. */
    public Rejections rejections() {
        return rejections;
    }

    public void add(Kind kind, long amount) {
        Objects.requireNonNull(counts.get(kind)).add(amount);
    }

    public void countRefusal(ErrorCode code) {
        Objects.requireNonNull(refusals.get(code)).increment();
    }
}
