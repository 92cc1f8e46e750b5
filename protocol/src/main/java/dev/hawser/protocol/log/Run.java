package dev.hawser.protocol.log;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Position;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * History in bulk: a {@link SealedBatch} of format 2 events as flat bytes. The chain extends the seal on its last
 * entry to the others, so their own seals are neither sent nor kept.
 *
 * <p>It is encoded as headers, the seal, and then bodies. The chain and the seal can be checked without any body, and
 * each body against its header alone, so the bodies may be kept elsewhere.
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

    /** Gathers stored entries, of which it decodes nothing. */
    public static final class Builder {
        private final WireWriter encodings;
        private final BatchLayout layout = new BatchLayout();
        private int count;

        public Builder(int expectedBytes) {
            encodings = new WireWriter(expectedBytes);
        }

        /** Adds the entry that these bytes begin with, and returns its length, or 0 if no run holds such an entry. */
        public int add(byte[] bytes, int from, int most) {
            WireReader in = Entry.skipLink(new WireReader(ByteBuffer.wrap(bytes, from, most)));
            if (in.u8() != BatchFormat.V2.kind) {
                return 0;
            }
            in.number(); // the first version
            in.number(); // the time
            layout.read(BatchFormat.V2, in);
            int length = in.position() - from;
            if (length + layout.events() * Block.EVENT_WEIGHT > MAX_ENTRY_WEIGHT) {
                return 0;
            }
            encodings.raw(bytes, from, length);
            count++;
            return length;
        }

        /** Hashes the entries. Throws {@link dev.hawser.wire.MalformedException} unless they are one chain. */
        public Run build(Hash cluster, Seal seal) {
            return new Run(scan(cluster, encodings, count), seal);
        }
    }

    private final Block entries;
    private final Seal seal;

    private Run(Block entries, Seal seal) {
        this.entries = entries;
        this.seal = seal;
        for (int entry = 1; entry < entries.size(); entry++) {
            WireReader.require(entries.previous(entry).equals(entries.hash(entry - 1))
                    && entries.index(entry) == entries.index(0) + entry && entries.term(entry) == entries.term(0)
                    && entries.shard(entry) == entries.shard(0), "a run is one chain of one term");
        }
    }

    /** Of batches of format 2 that form a chain. */
    public static Run of(Hash cluster, SealedBatch batch) {
        return new Run(Block.of(cluster, batch.entries()), batch.seal());
    }

    private static Block scan(Hash cluster, WireWriter encodings, int count) {
        return new BlockScanner(cluster, encodings.array(), encodings.size(), count).scan();
    }

    public void write(WireWriter out) {
        Entry.writeLink(entries.header(0), out).number(size());
        for (int entry = 0; entry < size(); entry++) {
            Header header = entries.header(entry);
            header.bodyDigest().write(header.ownerTag().write(out)).number(entries.end(entry) - bodyAt(entry));
        }
        seal.write(out);
        for (int entry = 0; entry < size(); entry++) {
            int bodyAt = bodyAt(entry);
            out.raw(entries.bytes(), bodyAt, entries.end(entry) - bodyAt);
        }
    }

    /** Hashes every body, and refuses one that is not what its header says. The seal is for the caller to check. */
    public static Run read(Hash cluster, WireReader in) {
        int shard = Shards.read(in);
        long term = in.number();
        long firstIndex = in.number();
        Hash previous = Hash.read(in);
        int count = in.smallNumber();
        WireReader.require(count >= 2 && count <= MAX_ENTRIES, "bad number of entries in a run");
        Header[] headers = new Header[count];
        int[] lengths = new int[count];
        int bodyBytes = 0;
        for (int entry = 0; entry < count; entry++) {
            headers[entry] = new Header(shard, term, firstIndex + entry, previous, Hash.read(in), Hash.read(in));
            previous = headers[entry].hash(cluster);
            lengths[entry] = in.smallNumber();
            WireReader.require(lengths[entry] <= MAX_ENTRY_WEIGHT, "an entry is too large for a run");
            bodyBytes += lengths[entry];
        }
        Seal seal = Seal.read(in);
        in.need(bodyBytes);
        WireWriter encodings = new WireWriter(bodyBytes + count * LINK_BYTES);
        int[] ends = new int[count];
        for (int entry = 0; entry < count; entry++) {
            ends[entry] = Entry.writeLink(headers[entry], encodings).raw(in, lengths[entry]).size();
        }
        Block entries = scan(cluster, encodings, count);
        for (int entry = 0; entry < count; entry++) {
            WireReader.require(entries.end(entry) == ends[entry] && entries.header(entry).equals(headers[entry]),
                    "a body does not match its header");
        }
        return new Run(entries, seal);
    }

    private int bodyAt(int entry) {
        return Entry.skipLink(reader(entries.start(entry))).position();
    }

    private WireReader reader(int at) {
        return new WireReader(ByteBuffer.wrap(entries.bytes()).position(at));
    }

    public Block entries() {
        return entries;
    }

    public Seal seal() {
        return seal;
    }

    public int size() {
        return entries.size();
    }

    public int shard() {
        return entries.shard(0);
    }

    @Override
    public long firstIndex() {
        return entries.index(0);
    }

    @Override
    public Position end() {
        return new Position(entries.term(0), entries.index(size() - 1), entries.hash(size() - 1));
    }

    public SignedHead signedHead() {
        return new SignedHead(entries.header(size() - 1), seal);
    }

    @Override
    public int weight() {
        return entries.weight() + SealedBatch.OVERHEAD_WEIGHT;
    }

    @Override
    public long timeMillis() {
        WireReader in = reader(bodyAt(size() - 1) + 1);
        in.number(); // the first version
        return in.number();
    }

    /** Decodes the entries, and hashes them again. */
    public SealedBatch batch() {
        return new SealedBatch(IntStream.range(0, size()).mapToObj(entries::entry).toList(), seal);
    }
}
