package dev.hawser.storage.catalog;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.log.BatchFormat;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run as the body of a log record: its entries, and then its seal with the parts that a flush shares last. An entry
 * from a block has, in place of a seal, its leaf and the address of the block's.
 */
public final class BatchCodec {
    /** Where the entry starts in a record that has one. */
    public static final int LONE_ENTRY_AT = LogRecord.HEADER_BYTES + 1;

    private static final int REFERENCE_BYTES = Long.BYTES;
    private static final int LEAF_BITS = Integer.numberOfTrailingZeros(Block.MAX_ENTRIES);

    /**
     * A record's content.
     *
     * @param offsets where each entry starts, and then where the seal does
     * @param seal null if the record refers to its block's
     */
    public record Decoded(List<Entry> entries, int[] offsets, @Nullable Seal seal) {
        public BatchSummary summary(LogRecord record) {
            // A patch may hold more entries than the record that it stands for.
            int bytes = offsets[entries.size()] < record.storedBytes() ? record.storedBytes() : record.length();
            return BatchSummary.of(entries, new Log.Place(record.address(), bytes), offsets);
        }

        /** Whether it is a {@link Run}. Leaders made batches of several entries only in format 1. */
        public boolean isCopied() {
            return entries.size() > 1 && entries.getFirst().body() instanceof EventsBody first
                    && first.sections().getFirst().unsequenced().format() == BatchFormat.V2;
        }
    }

    private BatchCodec() {}

    /** Begins a record in {@code out}, and returns the offsets. */
    public static int[] encode(SealedBatch batch, WireWriter out) {
        List<Entry> entries = batch.entries();
        int[] offsets = new int[entries.size() + 1];
        offsets[0] = LogRecord.begin(out).number(entries.size()).size();
        for (int i = 0; i < entries.size(); i++) {
            entries.get(i).write(out);
            offsets[i + 1] = out.size();
        }
        writeSeal(batch.seal(), out);
        return offsets;
    }

    /** Begins a record of one entry in {@code out}. A seal or reference must follow. */
    public static void begin(Block block, int entry, WireWriter out) {
        LogRecord.begin(out).number(1).raw(block.bytes(), block.start(entry), block.end(entry) - block.start(entry));
    }

    /** The same for a whole run. Returns where its first entry starts. */
    public static int begin(Run run, WireWriter out) {
        int offset = LogRecord.begin(out).number(run.size()).size();
        out.raw(run.entries().bytes(), 0, run.entries().encodedBytes());
        return offset;
    }

    public static void writeSeal(Seal seal, WireWriter out) {
        seal.signer().write(out.number(seal.turns()).list(seal.path(), Hash::write).raw(seal.signature()));
    }

    public static void writeReference(long sealAddress, int leaf, WireWriter out) {
        out.i64(sealAddress << LEAF_BITS | leaf);
    }

    public static long sealAddress(LogRecord record) {
        return reference(record) >>> LEAF_BITS;
    }

    public static int leaf(LogRecord record) {
        return (int) reference(record) & (Block.MAX_ENTRIES - 1);
    }

    private static long reference(LogRecord record) {
        return record.bytes().getLong(record.length() - REFERENCE_BYTES);
    }

    public static Decoded decode(Hash cluster, LogRecord record) {
        WireReader in = new WireReader(record.body());
        int count = in.smallNumber();
        List<Entry> entries = new ArrayList<>(count);
        int[] offsets = new int[count + 1];
        offsets[0] = LogRecord.HEADER_BYTES + in.position();
        for (int i = 0; i < count; i++) {
            entries.add(Entry.read(cluster, in));
            offsets[i + 1] = LogRecord.HEADER_BYTES + in.position();
        }
        return new Decoded(entries, offsets,
                record.kind() == LogRecord.Kind.ENTRY ? null : readSeal(record, offsets[count]));
    }

    public static Seal readSeal(LogRecord record, int sealAt) {
        WireReader in = new WireReader(record.bytes().slice(sealAt, record.length() - sealAt));
        int turns = in.smallNumber();
        List<Hash> path = in.list(Integer.SIZE, Hash::read);
        byte[] signature = in.raw(SigningKey.SIGNATURE_BYTES);
        return new Seal(KeyCertificate.read(in), signature, turns, path);
    }

    public static long lastIndex(LogRecord record) {
        return firstIndex(record) + new WireReader(record.body()).number() - 1;
    }

    /** Reads only the start of the first entry, and hashes nothing. */
    public static long firstIndex(LogRecord record) {
        WireReader in = new WireReader(record.body());
        in.number(); // the count
        Shards.read(in);
        in.number(); // the term
        return in.number();
    }
}
