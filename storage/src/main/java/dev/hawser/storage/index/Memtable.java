package dev.hawser.storage.index;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.lang.invoke.VarHandle;
import java.util.List;

/** The newest index rows, in a few flat arrays that the garbage collector need not trace. */
public final class Memtable {
    static final int BYTES_PER_ROW = 260;
    /** A memtable that is no larger has room for a new name in every entry. */
    private static final int SMALL_ROWS = 1024;

    final int capacity;
    final NewRows positions;
    final NewRows ids;
    final NewRows versions;
    final NewRows heads;
    final NewTenants tenants;
    final NewNames names;
    private final Keys keys;
    private volatile boolean recycled;

    Memtable(Keys keys, int capacity) {
        this.keys = keys;
        this.capacity = capacity;
        positions = new NewRows(Section.POSITIONS, capacity);
        ids = new NewRows(Section.IDS, capacity);
        versions = new NewRows(Section.VERSIONS, capacity);
        heads = new NewRows(Section.HEADS, capacity);
        tenants = new NewTenants(keys, capacity);
        names = new NewNames(keys, Math.max(capacity / 2, Math.min(capacity, SMALL_ROWS)));
    }

    private Memtable(Memtable old) {
        keys = old.keys;
        capacity = old.capacity;
        positions = old.positions.recycle();
        ids = old.ids.recycle();
        versions = old.versions.recycle();
        heads = old.heads.recycle();
        tenants = old.tenants.recycle();
        names = old.names.recycle();
    }

    /** An empty one in the same arrays. A reader of this one may then see anything, and must ask {@link #isRecycled}. */
    Memtable recycle() {
        recycled = true;
        VarHandle.storeStoreFence();
        return new Memtable(this);
    }

    boolean isRecycled() {
        return recycled;
    }

    /** About what its files will hold. */
    long words() {
        return (long) positions.count() * Section.POSITIONS.words + 2L * ids.count() * Section.IDS.words
                + (long) heads.count() * Section.HEADS.words
                + (long) tenants.count() * Section.TENANTS.words + (long) names.count() * Section.NAMES.words;
    }

    /** The least with which an empty one is sure to fit it. */
    static int capacityFor(BatchSummary batch) {
        return Math.max(Math.max(batch.entries(), 2 * batch.nameRows()), batch.events());
    }

    boolean fits(int entries, int events, int nameRows) {
        return entries <= positions.room() && events <= ids.room() && entries <= tenants.room()
                && nameRows <= names.room() && Math.max(entries, events) <= heads.room();
    }

    /** Takes one of some {@link Summaries}. Whoever sees a name can find its head, and whoever sees a head its position, versions and ids. */
    void add(int incarnation, long index, long[] summary, int at) {
        long place = Keys.place(incarnation, index);
        int to = positions.next();
        positions.words[to] = Keys.position(place);
        System.arraycopy(summary, at, positions.words, to + 1, Location.WORDS);
        positions.publish();
        int next = at + Summaries.SECTIONS;
        for (int left = Summaries.sections(summary, at); left > 0; left--) {
            next = addSection(incarnation, place, summary, next);
        }
        if (Summaries.ruling(summary, at) instanceof Removal removal && removal.scope() == Removal.Scope.STREAM) {
            Id128 key = UnsequencedAppend.streamKey(removal.tenantId(), removal.name());
            addHead(keys.first(incarnation, key.high(), key.low()), key.low(), Removal.ERASED_VERSION, place);
        }
        addTenantAndNames(incarnation, index, summary, at);
    }

    /** Returns where the section's words end. */
    private int addSection(int incarnation, long place, long[] summary, int at) {
        long stream = keys.first(incarnation, summary[at], summary[at + 1]);
        long version = summary[at + 2] - 1;
        int end = at + Summaries.SECTION_WORDS + 2 * (int) summary[at + 3];
        for (int key = at + Summaries.SECTION_WORDS; key < end; key += 2) {
            addShort(ids, keys.id(incarnation, summary[key], summary[key + 1]), place);
            addShort(versions, keys.version(stream, ++version), place);
        }
        addHead(stream, summary[at + 1], version, place);
        return end;
    }

    private void addHead(long stream, long keyLow, long version, long place) {
        int to = heads.next();
        heads.words[to] = stream;
        heads.words[to + 1] = keyLow;
        heads.words[to + 2] = version;
        heads.words[to + 3] = place;
        heads.publish();
    }

    private static void addShort(NewRows rows, long key, long place) {
        int to = rows.next();
        rows.words[to] = key;
        rows.words[to + 1] = place;
        rows.publish();
    }

    /** The rows that an earlier release's files lack. */
    void addTenantAndNames(int incarnation, long index, long[] summary, int at) {
        if (Summaries.sections(summary, at) > 0) {
            tenants.add(incarnation, index, summary, at);
        }
        for (int left = Summaries.nameRows(summary, at); left > 0; left--) {
            names.add(incarnation, index, summary, at + Summaries.length(summary, at) - left * NameRows.WORDS);
        }
    }

    /** Only once no more are added. */
    List<SortedRows.Input> rows(Section section) {
        return switch (section) {
            case POSITIONS -> List.of(positions.rows());
            case IDS -> List.of(ids.rows());
            case VERSIONS -> List.of(versions.rows());
            case HEADS -> List.of(heads.rows());
            case TENANTS -> List.of(tenants.rows(), tenants.rowsOfAll());
            case NAMES -> List.of(names.rows());
            default -> List.of();
        };
    }
}
