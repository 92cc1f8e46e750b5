package dev.hawser.storage.catalog;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A run as the body of a log record: its entries, and then its seal with the parts that a flush shares last. */
public final class BatchCodec {
    /** {@code offsets} says where each entry starts, and then where the seal does. */
    public record Decoded(SealedBatch batch, int[] offsets) {}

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
        Seal seal = batch.seal();
        seal.signer().write(out.number(seal.turns()).list(seal.path(), Hash::write).raw(seal.signature()));
        return offsets;
    }

    public static Decoded decode(Hash cluster, LogRecord record) {
        ByteBuffer body = record.body();
        WireReader in = new WireReader(body);
        int count = in.smallNumber();
        List<Entry> entries = new ArrayList<>(count);
        int[] offsets = new int[count + 1];
        offsets[0] = LogRecord.HEADER_BYTES + body.position();
        for (int i = 0; i < count; i++) {
            entries.add(Entry.read(cluster, in));
            offsets[i + 1] = LogRecord.HEADER_BYTES + body.position();
        }
        int turns = in.smallNumber();
        List<Hash> path = in.list(Integer.SIZE, Hash::read);
        byte[] signature = in.raw(SigningKey.SIGNATURE_BYTES);
        return new Decoded(new SealedBatch(entries, new Seal(KeyCertificate.read(in), signature, turns, path)),
                offsets);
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
