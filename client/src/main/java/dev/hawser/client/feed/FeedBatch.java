package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.Gap;
import dev.hawser.api.StoredEvent;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Committed events, each shard's in log order, and where to resume after them. */
public final class FeedBatch {
    private final Cursor start;
    private final List<Slice> slices;
    private final List<StoredEvent> events;
    private final BitSet ends = new BitSet();
    private final boolean more;

    FeedBatch(Cursor start, List<Slice> slices, boolean more) {
        this.start = start;
        this.slices = slices;
        this.events = slices.stream().flatMap(slice -> slice.events().stream()).toList();
        this.more = more;
        int position = 0;
        for (Slice slice : slices) {
            for (int i = 0; i < slice.events().size(); i++) {
                ends.set(position++, slice.ends().get(i));
            }
        }
    }

    public List<StoredEvent> events() {
        return events;
    }

    /** Where the feed has passed over events that were erased, or had expired, before this reader came to them. */
    public List<Gap> gaps() {
        return slices.stream().flatMap(slice -> slice.gaps().stream()).toList();
    }

    /** Whether it has neither an event nor a gap. */
    public boolean isEmpty() {
        return slices.stream().allMatch(Slice::isEmpty);
    }

    /**
     * Whether {@code events().get(position)} is the last event of its append that this feed carries. No other event of its
     * shard comes between those of one append.
     */
    public boolean endsAppend(int position) {
        return ends.get(Objects.checkIndex(position, events.size()));
    }

    /** Resumes after this batch. */
    public String cursor() {
        return end().text();
    }

    /**
     * Whether the reader has moved past any of its tenants' events, be they of other types, or past a long stretch that its filter leaves out, so that {@link #cursor()} is worth
     * saving. A cursor also moves past saved positions, so a reader that saved each new one would never rest.
     */
    public boolean isProgress() {
        return !isEmpty() || slices.stream().anyMatch(Slice::filtered);
    }

    /** Where the oldest of its events is. It must have one. */
    Pace.Mark oldest() {
        Slice oldest = slices.stream().filter(slice -> !slice.events().isEmpty())
                .min(Comparator.comparingLong(slice -> slice.events().get(0).timeMillis())).orElseThrow();
        return new Pace.Mark(oldest.end().slot(), oldest.events().get(0).index());
    }

    Cursor start() {
        return start;
    }

    List<Slice> slices() {
        return slices;
    }

    Cursor end() {
        Cursor cursor = start.copy();
        slices.forEach(slice -> cursor.moveTo(slice.end()));
        return cursor;
    }

    /** Resumes after {@code events().get(position)}, even in the middle of an append. */
    public String cursorAfter(int position) {
        return after(position).text();
    }

    Cursor after(int position) {
        int left = Objects.checkIndex(position, events.size());
        Cursor cursor = start.copy();
        for (Slice slice : slices) {
            if (left < slice.events().size()) {
                cursor.moveTo(slice.places().get(left));
                break;
            }
            cursor.moveTo(slice.end());
            left -= slice.events().size();
        }
        return cursor;
    }

    /**
     * Whether more events may be waiting. A page without more holds all that was committed when it was asked for. After a
     * follower's batch without more, it has returned all that was committed when it began.
     */
    public boolean more() {
        return more;
    }
}
