package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Where things are in one index file. Each section has its buckets and then its sorted rows.
 *
 * <p>A bucket is one cache line for about 20 keys: six words of Bloom filter, the number of its first row, and a check.
 * Rows come in fours, each four followed by a check.
 *
 * @param rank how many merges its rows have been through. For a file of positions, the id of the oldest file whose rows it has.
 * @param room by section, the rows that there is room for. What is not used is a hole in the file.
 * @param rows by section, the rows that there are. A file of the first releases ends before {@link Section#OLD_NAMES}.
 */
public record TableLayout(Kind kind, long id, long rank, long[] room, long[] rows) {
    /** Which sections a file has. */
    public enum Kind {
        /** Of an earlier release. */
        OLD(Section.OLD_SLOTS, Section.OLD_NAMES), POSITIONS(Section.POSITIONS, Section.POSITIONS), KEYS(Section.IDS,
                Section.NAMES);

        static final List<Kind> ALL = List.of(values());

        private final Section first;
        private final Section last;

        Kind(Section first, Section last) {
            this.first = first;
            this.last = last;
        }

        List<Section> sections() {
            return Section.ALL.subList(first.ordinal(), last.ordinal() + 1);
        }

        int place(Section section) {
            return section.ordinal() - first.ordinal();
        }
    }

    static final int FILTER_WORDS = 6;
    static final int BUCKET_BYTES = 64;
    static final int GROUP_ROWS = 4;
    private static final Pattern NAME = Pattern.compile("index-[0-9]+");

    String name() {
        return "index-" + id;
    }

    static boolean isTableName(String name) {
        return NAME.matcher(name).matches();
    }

    List<Section> sections() {
        return kind.sections().subList(0, room.length);
    }

    long rows(Section section) {
        return kind.place(section) < rows.length ? rows[kind.place(section)] : 0;
    }

    private long room(Section section) {
        return kind.place(section) < room.length ? room[kind.place(section)] : 0;
    }

    /** One more bucket follows these, to say where the last one's rows end. */
    long buckets(Section section) {
        return room(section) / section.bucketRows + 1;
    }

    long bucketsAt(Section section) {
        return kind.place(section) == 0 ? 0 : endOf(Section.ALL.get(section.ordinal() - 1));
    }

    long rowsAt(Section section) {
        return bucketsAt(section) + (buckets(section) + 1) * BUCKET_BYTES;
    }

    long endOf(Section section) {
        long end = rowsAt(section)
                + Math.ceilDiv(room(section), GROUP_ROWS) * groupBytes(section);
        return Math.ceilDiv(end, BUCKET_BYTES) * BUCKET_BYTES;
    }

    /** Where the sections end, and their {@link Parity} begins. */
    long sectionBytes() {
        return endOf(sections().getLast());
    }

    long fileBytes() {
        return sectionBytes() + Parity.bytesFor(sectionBytes());
    }

    static int groupBytes(Section section) {
        return (GROUP_ROWS * section.words + 1) * Long.BYTES;
    }

    /** From the start of its section's rows. */
    static long rowOffset(long row, int rowWords) {
        return (row * rowWords + row / GROUP_ROWS) * Long.BYTES;
    }

    /** Rises with the key, so that buckets and rows are in the same order. */
    static long bucketOf(long firstWord, long buckets) {
        return Math.unsignedMultiplyHigh(firstWord ^ Long.MIN_VALUE, buckets);
    }

    static long filterBit(long hash, int filterWord) {
        return 1L << (hash >>> (6 * filterWord));
    }

    /** What checks start from, so that bytes from another file or another place do not pass. */
    long seed(long secret) {
        return Checksums.mix(secret + id);
    }

    public void write(WireWriter out) {
        out.u8(kind.ordinal()).number(room.length).number(id).number(rank);
        for (int i = 0; i < room.length; i++) {
            out.number(room[i]).number(rows[i]);
        }
    }

    public static TableLayout read(WireReader in) {
        return read(in, in.choice(Kind.ALL), in.smallNumber());
    }

    public static TableLayout readOld(WireReader in) {
        return read(in, Kind.OLD, in.smallNumber());
    }

    public static TableLayout readWithoutNames(WireReader in) {
        return read(in, Kind.OLD, Kind.OLD.place(Section.OLD_NAMES));
    }

    private static TableLayout read(WireReader in, Kind kind, int sections) {
        TableLayout layout = new TableLayout(kind, in.number(), in.number(), new long[sections], new long[sections]);
        for (int i = 0; i < sections; i++) {
            layout.room[i] = in.number();
            layout.rows[i] = in.number();
        }
        return layout;
    }
}
