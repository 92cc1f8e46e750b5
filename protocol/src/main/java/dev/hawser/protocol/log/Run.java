package dev.hawser.protocol.log;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * History in bulk: a {@link SealedBatch} of events, from format 2 on, as flat bytes. The chain extends the seal on its last
 * entry to the others, so their own seals are neither sent nor kept.
 *
 * <p>It is encoded as headers, the seal, and then bodies. A header is the hash of the entry before and the length of
 * the body, so one body can be found and checked without the others, wherever it is kept.
 */
public final class Run implements Stretch {
    /**
     * A run ends only at a multiple of this, or before an entry that no run holds. Every replica therefore keeps the
     * seals at those places, and can mend any other's run. Under 128, a record's count takes one byte, so a longer run
     * can stand in for a record without moving its entries.
     */
    public static final int MAX_ENTRIES = 64;
    /** A heavier entry travels with its own seal, which then costs less than its bytes. */
    public static final int MAX_ENTRY_WEIGHT = 16 << 10;
    /** The most that {@link Entry#writeLink} takes. */
    private static final int LINK_BYTES = 23 + Hash.BYTES;

    /** Gathers a chain of stored entries, which the caller has checked. It neither decodes nor hashes them. */
    public static final class Builder {
        private final WireWriter encodings;
        private final BodyLayout layout = new BodyLayout();
        private final int[] bounds = new int[2 * MAX_ENTRIES];
        private int count;
        private int weight = SealedBatch.OVERHEAD_WEIGHT;

        public Builder(int expectedBytes) {
            encodings = new WireWriter(expectedBytes);
        }

        /** Adds the entry that these bytes begin with, and returns its length, or 0 if no run holds such an entry. */
        public int add(ByteBuffer stored) {
            WireReader in = Entry.skipLink(new WireReader(stored));
            int bodyAt = in.position();
            int kind = in.u8();
            if (!BodyLayout.isBulk(kind)) {
                return 0;
            }
            layout.read(kind, in);
            int length = in.position();
            if (length + layout.events() * Block.EVENT_WEIGHT > MAX_ENTRY_WEIGHT) {
                return 0;
            }
            bounds[2 * count] = encodings.size() + bodyAt;
            bounds[2 * count++ + 1] = encodings.raw(new WireReader(stored.rewind()), length).size();
            weight += length + Block.ENTRY_WEIGHT + layout.events() * Block.EVENT_WEIGHT;
            return length;
        }

        public int size() {
            return count;
        }

        public Run build(Hash cluster, LogPosition end, Seal seal) {
            return new Run(cluster, encodings.array(), Arrays.copyOf(bounds, 2 * count), weight, end, seal);
        }
    }

    private final Hash cluster;
    /** The entries as {@link Entry#read} reads them, which is how they are stored. */
    private final byte[] bytes;
    /** Where each entry's body starts, and where it ends. */
    private final int[] bounds;
    private final int weight;
    private final LogPosition end;
    private final Seal seal;
    /** A sender has no use for it. */
    private @Nullable Block entries;

    private Run(Hash cluster, byte[] bytes, int[] bounds, int weight, LogPosition end, Seal seal) {
        this.cluster = cluster;
        this.bytes = bytes;
        this.bounds = bounds;
        this.weight = weight;
        this.end = end;
        this.seal = seal;
    }

    /** Of entries of a block's kinds that form a chain. */
    public static Run of(Hash cluster, SealedBatch batch) {
        Block entries = Block.of(cluster, batch.entries());
        int[] bounds = new int[2 * entries.size()];
        for (int entry = 0; entry < entries.size(); entry++) {
            bounds[2 * entry] = Entry.skipLink(BodyLayout.readerAt(entries.bytes(), entries.start(entry))).position();
            bounds[2 * entry + 1] = entries.end(entry);
        }
        return checked(cluster, entries, bounds, batch.seal());
    }

    private static Run checked(Hash cluster, Block entries, int[] bounds, Seal seal) {
        int last = entries.size() - 1;
        for (int entry = 0; entry < last; entry++) {
            WireReader.require(entries.end(entry) == bounds[2 * entry + 1], "a body is not of its header's length");
            WireReader.require(entries.hash(entry).equals(entries.previous(entry + 1)), "a body breaks the chain");
        }
        Run run = new Run(cluster, entries.bytes(), bounds, entries.weight() + SealedBatch.OVERHEAD_WEIGHT,
                new LogPosition(entries.term(last), entries.index(last), entries.hash(last)), seal);
        run.entries = entries;
        return run;
    }

    public void write(WireWriter out) {
        Shards.write(shard(), out).number(end.term()).number(firstIndex()).number(size());
        for (int at = 0; at < bounds.length; at += 2) {
            out.raw(bytes, bounds[at] - Hash.BYTES, Hash.BYTES).number(bounds[at + 1] - bounds[at]);
        }
        seal.write(out);
        for (int at = 0; at < bounds.length; at += 2) {
            out.raw(bytes, bounds[at], bounds[at + 1] - bounds[at]);
        }
    }

    /** Hashes every entry, and refuses them unless they form one chain. The seal is for the caller to check. */
    public static Run read(Hash cluster, WireReader in) {
        int shard = Shards.read(in);
        long term = in.number();
        long firstIndex = in.number();
        int count = in.smallNumber();
        WireReader.require(count >= 2 && count <= MAX_ENTRIES, "bad number of entries in a run");
        Hash[] previous = new Hash[count];
        int[] lengths = new int[count];
        int bodyBytes = 0;
        for (int entry = 0; entry < count; entry++) {
            previous[entry] = Hash.read(in);
            lengths[entry] = in.smallNumber();
            WireReader.require(lengths[entry] <= MAX_ENTRY_WEIGHT, "an entry is too large for a run");
            bodyBytes += lengths[entry];
        }
        Seal seal = Seal.read(in);
        in.need(bodyBytes);
        WireWriter encodings = new WireWriter(bodyBytes + count * LINK_BYTES);
        int[] bounds = new int[2 * count];
        for (int entry = 0; entry < count; entry++) {
            bounds[2 * entry] = Entry.writeLink(shard, term, firstIndex + entry, previous[entry], encodings).size();
            bounds[2 * entry + 1] = encodings.raw(in, lengths[entry]).size();
        }
        return checked(cluster, BlockRows.scan(cluster, encodings.array(), encodings.size(), count), bounds,
                seal);
    }

    /** With what hashing them finds. Their root means nothing. */
    public Block entries() {
        if (entries == null) {
            entries = BlockRows.scan(cluster, bytes, bounds[bounds.length - 1], size());
        }
        return entries;
    }

    /** Whether its bytes hash to its end. A {@link Builder}'s may not, if they were spoilt before they were stored. */
    public boolean isSound() {
        try {
            return checked(cluster, entries(), bounds, seal).end.equals(end);
        } catch (MalformedException e) {
            return false;
        }
    }

    public Seal seal() {
        return seal;
    }

    public int size() {
        return bounds.length / 2;
    }

    public int shard() {
        return Shards.read(BodyLayout.readerAt(bytes, 0));
    }

    @Override
    public long firstIndex() {
        return end.index() - size() + 1;
    }

    @Override
    public LogPosition end() {
        return end;
    }

    public SignedHead signedHead() {
        return new SignedHead(entries().header(size() - 1), seal);
    }

    @Override
    public int weight() {
        return weight;
    }

    @Override
    public long timeMillis() {
        WireReader in = BodyLayout.readerAt(bytes, bounds[bounds.length - 2]);
        if (in.u8() != Sections.KIND) {
            in.number(); // the first version
        }
        return in.number();
    }

    /** Decodes the entries. */
    public SealedBatch batch() {
        WireReader in = BodyLayout.readerAt(bytes, 0);
        return new SealedBatch(Stream.generate(() -> Entry.read(cluster, in)).limit(size()).toList(), seal);
    }
}
